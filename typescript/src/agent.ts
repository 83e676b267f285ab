import type { Client } from "./client.js";
import { encodeChange, encodeOperation, formatAgentRoute, toBytes } from "./encoding.js";
import { CutlogError, type ErrorCode, hasCode, ProxyLimitError, UnknownOutcomeError } from "./errors.js";
import type { Content, File, Head, Operation, Receipt } from "./model.js";
import { RetryPacer, type Turn } from "./retries.js";
import type { Request, Transport } from "./transport.js";

// Only these responses also rule out that an earlier attempt took effect.
const FINAL_CODES: ErrorCode[] = ["fenced", "agent_suspended", "sequence_reused", "invalid_argument", "limit_exceeded"];

export interface SaveOptions {
  message?: string;
  /** The change conflicts unless the agent's previous change applied. */
  requiresPrevious?: boolean;
  /** With "durable", the save returns at the acknowledgement. */
  wait?: "outcome" | "durable";
  /** A change that lost is merged onto the current versions and saved again, until the timeout. */
  rebase?: boolean;
}

type MaybePromise<T> = T | Promise<T>;

interface Save {
  sequence: number;
  request: Request;
  /** Set once the change is durable, refused or expired. */
  result?: Receipt | CutlogError;
}

function buildEditOperation(path: string, file: File | undefined, content: Content | null | undefined): Operation {
  const base = { path, baseVersion: file?.version ?? 0 };
  if (content === null) return { op: file ? "delete" : "assert", ...base };
  const isUnchanged = content === undefined || (file && Buffer.compare(toBytes(content), file.content) === 0);
  return isUnchanged ? { op: "assert", ...base } : { op: "put", content, ...base };
}

/** The writer of one log in one epoch. Concurrent saves are sent one at a time, in the order of the calls. */
export class Agent {
  readonly #client: Client;
  readonly #transport: Transport;
  readonly #route: string;
  #nextSequence: number;
  #lastTask: Promise<unknown> = Promise.resolve();
  /** The save at nextSequence while its result is unknown. No other change may take that sequence. */
  #unresolvedSave?: Save;
  /** Why the save of the last call never appears, unless it may. */
  #lastRefusal?: Error;

  readonly name: string;
  readonly epoch: number;

  /** @internal */
  constructor(client: Client, transport: Transport, name: string, epoch: number, nextSequence: number) {
    [this.#client, this.#transport, this.#route] = [client, transport, formatAgentRoute(name)];
    [this.name, this.epoch, this.#nextSequence] = [name, epoch, nextSequence];
  }

  get nextSequence(): number {
    return this.#nextSequence;
  }

  /**
   * Saves one atomic change, exactly once. A conflict is a receipt, not an error.
   * With rebase, the result is the last attempt's. Rebasing ends if another save of this agent comes in between.
   *
   * UnknownOutcomeError means that the change may still appear. `sequence_expired` means that it may have appeared,
   * and was then collected. After any other CutlogError it never will.
   */
  async save(files: readonly Operation[], options: SaveOptions = {}): Promise<Receipt> {
    if (options.rebase && options.wait === "durable") {
      throw new TypeError('rebase needs the outcome, but wait is "durable"');
    }
    const pacer = new RetryPacer(this.#transport, this.#route);
    const [paths, encodedFiles] = [files.map((file) => file.path), files.map(encodeOperation)];
    const knownRefusal = this.#lastRefusal;
    const first = await this.#runInOrder(() => this.#startSave(encodedFiles, options, knownRefusal));
    let receipt = await this.#finishSave(first);
    while (options.rebase) {
      const { sequence } = receipt;
      const turn = await pacer.waitForTurn(receipt);
      const rebased = turn && (await this.#fetchRebasedFiles(sequence, turn));
      if (!rebased) break;
      for (const [index, path] of paths.entries()) encodedFiles[index] = rebased.get(path) ?? encodedFiles[index] ?? "";
      const retry = await this.#runInOrder(async () => {
        const isNext = !this.#unresolvedSave && this.#nextSequence === sequence + 1;
        return isNext && this.#startSave(encodedFiles, { message: options.message });
      });
      if (!retry) break;
      receipt = await this.#finishSave(retry);
    }
    return receipt;
  }

  /** Returns the encoded operations that differ, by path, or undefined if the change cannot be rebased. */
  async #fetchRebasedFiles(sequence: number, turn: Turn): Promise<Map<string, string> | undefined> {
    const query = { at: "latest", min_position: turn.position, omit_unchanged: true };
    try {
      const path = `${this.#route}/changes/${sequence}/rebase`;
      const { files } = await this.#transport.fetchJSON<{ files: Operation[] }>({ path, query });
      return new Map(files.map((file) => [file.path, encodeOperation(file)]));
    } catch (error) {
      if (hasCode(error, "merge_conflict", "sequence_expired", "position_expired")) return undefined;
      throw error;
    }
  }

  #runInOrder<T>(task: () => Promise<T>): Promise<T> {
    const result = this.#lastTask.then(task);
    this.#lastTask = result.catch(() => {});
    return result;
  }

  /** Throws unless the change may be sent. Its caller could not know of a refusal other than knownRefusal. */
  async #resolvePreviousSave(requiresPrevious?: boolean, knownRefusal?: Error): Promise<void> {
    const cause = "this change was not sent, because of the previous one";
    if (this.#unresolvedSave) {
      await this.#sendChange(this.#unresolvedSave).catch((error: Error) => {
        throw new CutlogError("unavailable", `${cause}: ${error.message}`);
      });
    }
    const refusal = this.#lastRefusal;
    if (requiresPrevious && refusal && refusal !== knownRefusal) {
      throw new CutlogError(refusal instanceof CutlogError ? refusal.code : "invalid_argument", cause);
    }
  }

  async #startSave(encodedFiles: string[], options: SaveOptions, knownRefusal?: Error) {
    const { message, requiresPrevious, wait = "outcome" } = options;
    let body: Buffer;
    try {
      body = encodeChange(this.epoch, encodedFiles, message, requiresPrevious);
      await this.#resolvePreviousSave(requiresPrevious, knownRefusal);
    } catch (error) {
      this.#lastRefusal = error as Error;
      throw error;
    }
    this.#lastRefusal = undefined;
    const sequence = this.#nextSequence;
    const path = `${this.#route}/changes/${sequence}`;
    const save: Save = { sequence, request: { method: "PUT", path, query: { wait }, body } };
    await this.#sendChange(save);
    return save;
  }

  /** Sets save.result, or throws UnknownOutcomeError. */
  async #sendChange(save: Save): Promise<void> {
    if (save.result) return;
    this.#unresolvedSave = save;
    try {
      save.result = await this.#transport.fetchJSON<Receipt>(save.request);
    } catch (error) {
      const isFinal =
        (hasCode(error, "sequence_expired", ...FINAL_CODES) && !(error instanceof ProxyLimitError)) ||
        // The rights of a token never change, but a local proxy's token does.
        (hasCode(error, "permission_denied") && !this.#transport.servers.some((server) => server.isLocalProxy));
      if (!(error instanceof CutlogError) || (save.request.mayHaveArrived && !isFinal)) {
        throw this.#createUnknownOutcomeError(save, error);
      }
      save.result = error;
    }
    this.#unresolvedSave = save.request.body = undefined;
    if (!(save.result instanceof CutlogError) || save.result.code === "sequence_expired") this.#nextSequence++;
    else this.#lastRefusal = save.result;
  }

  #createUnknownOutcomeError(save: Save, cause: unknown): UnknownOutcomeError {
    return new UnknownOutcomeError(save.sequence, (cause as Error).message, async () => {
      await this.#runInOrder(() => this.#sendChange(save));
      return this.#finishSave(save);
    });
  }

  async #finishSave(save: Save): Promise<Receipt> {
    if (save.result instanceof CutlogError) throw save.result;
    const deadline = this.#transport.getDeadline();
    let receipt = save.result as Receipt;
    try {
      while (receipt.status === "durable" && save.request.query?.wait === "outcome") {
        if (performance.now() >= deadline) throw new Error("it is durable, but ordering is down");
        // An operator may drop the change with its disks, and another writer then takes its sequence.
        receipt = await this.#client.getReceipt(this.name, save.sequence, { wait: true, epoch: this.epoch });
      }
    } catch (error) {
      throw hasCode(error, "fenced", "sequence_expired") ? error : this.#createUnknownOutcomeError(save, error);
    }
    return receipt;
  }

  /** updateFiles for one file. edit gets undefined for an absent one. */
  update(
    path: string,
    edit: (file: File | undefined) => MaybePromise<Content | null>,
    options: Pick<SaveOptions, "message"> = {},
  ): Promise<Receipt> {
    return this.updateFiles([path], async (files) => new Map([[path, await edit(files.get(path))]]), options);
  }

  /**
   * Reads paths at one position, saves what edit returns as one change, and starts again after a conflict.
   * edit gets the files that exist, and may run several times. In its result, null deletes a file.
   * The change asserts the files that it omits or leaves as they were.
   */
  async updateFiles(
    paths: readonly string[],
    edit: (files: Map<string, File>) => MaybePromise<Map<string, Content | null>>,
    { message }: Pick<SaveOptions, "message"> = {},
  ): Promise<Receipt> {
    const pacer = new RetryPacer(this.#transport, this.#route);
    const query = { at: "latest", min_position: this.#transport.seenPosition };
    const { position } = await this.#transport.fetchJSON<Head>({ path: "/v1/head", query });
    const files = new Map<string, File>();
    for (let turn: Turn = { position, changedFiles: paths.map((path) => ({ path })) }; ;) {
      for (const { path } of turn.changedFiles ?? []) {
        try {
          files.set(path, await this.#client.readFile(path, { at: turn.position }));
        } catch (error) {
          if (!hasCode(error, "not_found")) throw error;
          files.delete(path);
        }
      }
      const edited = await edit(new Map([...files].map(([path, file]) => [path, copyFile(file)])));
      const knownPaths = new Set(paths);
      const unreadPath = [...edited.keys()].find((path) => !knownPaths.has(path));
      if (unreadPath !== undefined) throw new TypeError(`edit returned "${unreadPath}", which is not in paths`);
      const [undefinedPath] = [...edited].find(([, content]) => content === undefined) ?? [];
      if (undefinedPath)
        throw new TypeError(`edit returned undefined for "${undefinedPath}", expected content or null`);
      const operations = [...knownPaths].map((path) => buildEditOperation(path, files.get(path), edited.get(path)));
      const receipt = await this.save(operations, { message });
      const nextTurn = await pacer.waitForTurn(receipt);
      if (!nextTurn) return receipt;
      turn = nextTurn;
    }
  }
}

/** An edit may change the content in place, which would then compare as unchanged. */
function copyFile(file: File): File {
  return { ...file, content: Buffer.from(file.content) };
}
