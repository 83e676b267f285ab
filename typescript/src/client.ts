import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { Agent } from "./agent.js";
import { formatAgentRoute, quoteText } from "./encoding.js";
import { CutlogError, hasCode } from "./errors.js";
import { fetchFile } from "./files.js";
import type * as model from "./model.js";
import { Server } from "./server.js";
import { type ErrorFields, MAX_SERVER_WAIT_MS, type Query, type Request, Transport } from "./transport.js";

const DEFAULT_SERVER = "http://127.0.0.1:7420";
// A tag write with this sequence is never executed, and its error has the current one.
const REFUSED_TAG_SEQUENCE = String(2n ** 63n);

export interface ClientOptions {
  /** Gateway URLs or unix:PATH, in an array or separated by commas. The default is CUTLOG_SERVER. */
  servers?: string | readonly string[];
  /** The defaults are CUTLOG_TOKEN and CUTLOG_CA_FILE. */
  token?: string;
  caFile?: string;
  /** Calls fail with `history_mismatch` on any other history. The default is CUTLOG_HISTORY, or the first one seen. */
  historyId?: string;
  /** Each call retries until it has made no progress for this long. The default is 60,000. */
  timeoutMs?: number;
}

export interface ReadOptions {
  /** The default is the head. */
  at?: model.At;
}

export interface ListOptions extends ReadOptions {
  /** A directory. */
  prefix?: string;
}

export interface SearchOptions extends ListOptions {
  glob?: string;
  ignoreCase?: boolean;
  /** The pattern is literal text. */
  fixed?: boolean;
  filesOnly?: boolean;
}

export interface HistoryOptions {
  /** Both bounds are inclusive. The defaults are the oldest retained change, and the head. */
  from?: number;
  to?: model.At;
  agent?: string;
  path?: string;
  prefix?: string;
  /** Waits for new changes, until `to` or until `signal` aborts. */
  follow?: boolean;
  signal?: AbortSignal;
}

interface AgentPage {
  agents: model.AgentSummary[];
  nextCursor?: number;
}

/** A connection to a cluster. It dials on first use, and keeps no process alive while it is idle. */
export class Client {
  readonly #transport: Transport;
  #hasLatestTag?: boolean;

  constructor(options: ClientOptions = {}) {
    const { env } = process;
    // Only undefined selects a default, which may be another cluster or identity.
    const { servers = env.CUTLOG_SERVER ?? DEFAULT_SERVER, caFile = env.CUTLOG_CA_FILE, timeoutMs = 60_000 } = options;
    for (const [name, value] of Object.entries(options)) {
      if (String(value).trim() === "") throw new TypeError(`${name} is empty; omit it to use its default`);
    }
    if (!(timeoutMs > 0)) throw new TypeError(`timeoutMs is ${timeoutMs}, expected a positive number`);
    const addresses = (typeof servers === "string" ? servers.split(",") : servers).map((server) => server.trim());
    const needsCA = caFile !== undefined && addresses.some((address) => address.startsWith("https:"));
    if (needsCA && !caFile) throw new TypeError("CUTLOG_CA_FILE is empty; unset it to trust the system's certificates");
    const [token, ca] = [(options.token ?? env.CUTLOG_TOKEN)?.trim(), needsCA ? readFileSync(caFile) : undefined];
    const connected = addresses.map((address) => new Server(address, { token, ca }));
    this.#transport = new Transport(connected, timeoutMs, options.historyId ?? env.CUTLOG_HISTORY);
  }

  /** Closes the idle connections. */
  close(): void {
    for (const server of this.#transport.servers) server.closeIdleConnections();
  }

  #getJSON<T>(path: string, query?: Query): Promise<T> {
    return this.#transport.fetchJSON({ path, query });
  }

  /** A history with a tag named "latest", from an earlier release, keeps that meaning. */
  async #formatAt(at?: model.At): Promise<Query> {
    if (at !== "latest") return { at };
    this.#hasLatestTag ??= "hasLatestTag" in (await this.#getJSON<object>("/v1/cluster"));
    return { at, min_position: this.#hasLatestTag ? undefined : this.#transport.seenPosition };
  }

  async #resolvePosition(at?: model.At): Promise<number> {
    return typeof at === "number" ? at : (await this.getHead({ at })).position;
  }

  /** Starts a new epoch of the agent's log, which fences its earlier writers. */
  async openAgent(name: string): Promise<Agent> {
    const path = formatAgentRoute(name);
    // With this condition, an attempt that a paused gateway executes late cannot fence the one that succeeded.
    const fetchCondition = async (deadline: number) => ({
      previous_epoch: (await this.#transport.fetchJSON<{ epoch: number }>({ path }, deadline)).epoch,
    });
    const request: Request = { method: "POST", path: `${path}/open`, fetchCondition };
    const { epoch, nextSequence } = await this.#transport.fetchJSON<{ epoch: number; nextSequence: number }>(request);
    return new Agent(this, this.#transport, name, epoch, nextSequence);
  }

  /** With epoch, it throws `fenced` if that epoch's save never appears, whoever has taken the sequence. */
  getReceipt(agent: string, sequence: number, options: { wait?: boolean; epoch?: number } = {}) {
    const query = { wait: options.wait ? "outcome" : undefined, epoch: options.epoch };
    return this.#getJSON<model.Receipt>(`${formatAgentRoute(agent)}/changes/${sequence}`, query);
  }

  /** Returns the operations of a change that lost, merged onto the head. Save them only as sequence + 1. */
  async rebaseChange(agent: string, sequence: number): Promise<model.Operation[]> {
    const path = `${formatAgentRoute(agent)}/changes/${sequence}/rebase`;
    return (await this.#getJSON<{ files: model.Operation[] }>(path)).files;
  }

  async #readAgentPages(pattern: string, { agents, nextCursor }: AgentPage): Promise<model.AgentSummary[]> {
    while (nextCursor) {
      const page = await this.#getJSON<AgentPage>("/v1/agents", { pattern, cursor: nextCursor });
      agents.push(...page.agents);
      nextCursor = page.nextCursor;
    }
    return agents;
  }

  /** Returns the agents that match a name or a glob and have saved, in the order of their first opens. */
  async listAgents(pattern = "*"): Promise<model.AgentSummary[]> {
    return this.#readAgentPages(pattern, await this.#getJSON("/v1/agents", { pattern }));
  }

  /** Fences the agents that match, refuses their opens with `agent_suspended`, and returns their last sequences. */
  async suspendAgents(pattern: string): Promise<model.AgentSummary[]> {
    const request: Request = {
      method: "POST",
      path: `${formatAgentRoute(pattern)}/suspend`,
      pollMs: MAX_SERVER_WAIT_MS,
    };
    return this.#readAgentPages(pattern, await this.#sendWrite(request, `the suspension of ${pattern}`));
  }

  async resumeAgents(pattern: string): Promise<void> {
    const request: Request = { method: "POST", path: `${formatAgentRoute(pattern)}/resume` };
    await this.#sendWrite(request, `the resumption of ${pattern}`);
  }

  async getHistoryId(): Promise<string> {
    return this.#transport.historyId || (await this.#getJSON<{ historyId: string }>("/v1/cluster")).historyId;
  }

  async getHead({ at }: ReadOptions = {}): Promise<model.Head> {
    return this.#getJSON("/v1/head", await this.#formatAt(at));
  }

  /** Throws `not_found` for an absent file. */
  async readFile(path: string, { at }: ReadOptions = {}): Promise<model.File> {
    return fetchFile(this.#transport, path, { path: `/v1/files/${quoteText(path)}`, query: await this.#formatAt(at) });
  }

  /** Returns the content that a change put, even if it lost. */
  async readChangeFile(position: number, path: string): Promise<model.File> {
    return fetchFile(this.#transport, path, { path: `/v1/history/${position}/files/${quoteText(path)}` });
  }

  /** query has fixed positions, so a retry resumes after the last path. */
  async *#streamListing<T extends { path: string }>(path: string, query: Query): AsyncGenerator<T> {
    for await (const line of this.#transport.streamLines<T>({ path, query })) {
      query.start_after = line.path;
      yield line;
    }
  }

  /** Yields the files below a directory, in byte order. */
  async *listFiles({ prefix, at }: ListOptions = {}): AsyncGenerator<model.Entry> {
    yield* this.#streamListing<model.Entry>("/v1/tree", { prefix, at: await this.#resolvePosition(at) });
  }

  /** Yields the files and subdirectories directly inside a directory. */
  async *listDirectory({ prefix, at }: ListOptions = {}): AsyncGenerator<model.Entry | model.Directory> {
    const query = { prefix, at: await this.#resolvePosition(at), depth: 1 };
    yield* this.#streamListing<model.Entry | model.Directory>("/v1/tree", query);
  }

  async *listDifferences(options: { from: model.At; to?: model.At; prefix?: string }) {
    const [from, to] = [await this.#resolvePosition(options.from), await this.#resolvePosition(options.to)];
    yield* this.#streamListing<model.Difference>("/v1/diff", { from, to, prefix: options.prefix });
  }

  /** Yields the lines that match an RE2 pattern. If files are unreadable, it throws after the matches of all others. */
  async *searchFiles(pattern: string, options: SearchOptions = {}): AsyncGenerator<model.Match> {
    const { prefix, glob, fixed, ignoreCase, filesOnly } = options;
    const at = await this.#resolvePosition(options.at);
    const query = { pattern, prefix, at, glob, fixed, ignore_case: ignoreCase, files_only: filesOnly, progress: true };
    const request: Request = { path: "/v1/search", query };
    const causes: ErrorFields[] = [];
    type Line = model.Match & { progress?: model.Match; unreadable?: ErrorFields };
    for await (const line of this.#transport.streamLines<Line>(request)) {
      const last = line.progress ?? line;
      request.query = { ...query, start_after: last.path, start_after_line: last.line };
      if (line.unreadable) causes.push(line.unreadable);
      else if (!line.progress) yield line;
    }
    if (causes[0]) {
      const summary = `the search is complete except for ${causes.length} unreadable files`;
      throw new CutlogError(causes[0].code, `${summary}; the first: ${causes[0].message}`);
    }
  }

  getChange(position: number): Promise<model.Change> {
    return this.#getJSON(`/v1/history/${position}`);
  }

  /** Yields each change exactly once, including those that lost. */
  async *listHistory(options: HistoryOptions = {}): AsyncGenerator<model.Change> {
    const { from = 0, agent, path, prefix, follow, signal } = options;
    const to = follow && options.to === undefined ? undefined : await this.#resolvePosition(options.to);
    if (to !== undefined && Math.max(from, 1) > to) return;
    const query = { from, to, agent, path, prefix, follow, progress: true };
    type Line = model.Change & { progress?: number };
    for await (const line of this.#transport.streamLines<Line>({ path: "/v1/history", query, signal })) {
      const position = line.progress ?? line.position;
      query.from = Math.max(query.from, position + 1); // the progress of a gateway that lags is lower
      if (line.progress === undefined) yield line;
      if (position === to) return;
    }
  }

  async listTags(): Promise<Map<string, number>> {
    const { tags } = await this.#getJSON<{ tags: { name: string; position: number }[] }>("/v1/tags");
    return new Map(tags.map(({ name, position }) => [name, position]));
  }

  async #writeTag(method: "PUT" | "DELETE", name: string, body?: Buffer): Promise<void> {
    await this.#sendWrite({ method, path: `/v1/tags/${quoteText(name)}`, body }, `the write of tag ${name}`);
  }

  /** All attempts have one request_id, so one that a paused gateway executes late changes nothing. */
  async #sendWrite<T>(write: Request, description: string): Promise<T> {
    const [deadline, requestId] = [this.#transport.getDeadline(), randomUUID()];
    await this.getHistoryId(); // a restored cluster refuses a write without it
    for (let sequence: string | number = REFUSED_TAG_SEQUENCE; ;) {
      const query = { request_id: requestId, sequence };
      const request: Request = {
        ...write,
        query,
        pollMs: sequence === REFUSED_TAG_SEQUENCE ? undefined : write.pollMs,
      };
      try {
        return await this.#transport.fetchJSON<T>(request, deadline);
      } catch (error) {
        // Only these responses are also the result of every earlier attempt.
        const isFinal = hasCode(error, "not_found", "invalid_argument", "limit_exceeded", "permission_denied");
        if (!(error instanceof CutlogError) || isFinal) throw error;
        if (request.mayHaveArrived && sequence !== REFUSED_TAG_SEQUENCE) {
          throw new CutlogError("unavailable", `${description} may have taken effect: ${error.message}`);
        }
        if (error.code !== "sequence_gap") throw error;
        if (performance.now() >= deadline) throw new CutlogError("unavailable", `${description} timed out`);
        sequence = error.details.nextSequence ?? 0;
      }
    }
  }

  async setTag(name: string, position: number): Promise<void> {
    // A read waits for the position, because a write that timed out during that wait would have an unknown result.
    if (position > this.#transport.seenPosition) await this.getHead({ at: position });
    await this.#writeTag("PUT", name, Buffer.from(JSON.stringify({ position })));
  }

  deleteTag(name: string): Promise<void> {
    return this.#writeTag("DELETE", name);
  }

  getStatus(): Promise<model.Status> {
    return this.#getJSON("/v1/status");
  }

  getRetention(): Promise<model.Retention> {
    return this.#getJSON("/v1/retention");
  }
}
