/** HTTP requests to the gateways, with retries and failover. */

import { randomInt, randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { decodeValue, quoteText } from "./encoding.js";
import { CutlogError, type ErrorCode, type ErrorDetails, hasCode, ProxyLimitError } from "./errors.js";
import type { Server } from "./server.js";

// A gateway that does not respond within an attempt's timeout is skipped. Both allowances double with each attempt.
const FIRST_ATTEMPT_MS = 300;
const FIRST_ATTEMPT_MS_PER_BYTE = 1e-4;
const MAX_BACKOFF_MS = 500;
// The longest wait that one request asks of a gateway; a longer one is made of several.
export const MAX_SERVER_WAIT_MS = 10_000;
// This also covers the silence between two lines of an idle follow.
const RESPONSE_GRACE_MS = 3000;

// These responses depend on the time and the gateway, so they say nothing of an attempt that a reverse proxy has hidden.
const TRANSIENT_CODES: ErrorCode[] = ["unauthenticated", "overloaded"];

export type Query = Record<string, string | number | boolean | undefined>;

export interface Request {
  method?: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  query?: Query;
  body?: Buffer;
  /** Replaces query before each attempt. Such a request is also retried when it is fenced. */
  fetchCondition?: (deadline: number) => Promise<Query>;
  /** The gateway waits this long for an event, so a response that takes as long is no fault. */
  pollMs?: number;
  /** Unless 0, the first byte of the response's body to send. */
  rangeStart?: number;
  signal?: AbortSignal;
  /** Set once an attempt may have taken effect without a response. */
  mayHaveArrived?: boolean;
}

export interface ErrorFields extends ErrorDetails {
  code: ErrorCode;
  message: string;
}

type ResponseReader<T> = (response: IncomingMessage) => AsyncIterable<T>;

/** One address may lead to another cluster, so these errors are final only when every server gives one. */
function isDenial(error: CutlogError): boolean {
  return hasCode(error, "history_mismatch", "unauthenticated") || error instanceof ProxyLimitError;
}

/** Reports whether the gateway's peer is a reverse proxy, which may have repeated a PUT, or a NAT. */
function isRelayed({ headers, socket }: IncomingMessage): boolean {
  const peer = headers["cutlog-peer"] as string | undefined;
  return peer !== undefined && peer.replace(/[[\]]/g, "") !== `${socket.localAddress}:${socket.localPort}`;
}

function createError({ code, message, ...details }: ErrorFields): CutlogError {
  return new CutlogError(code, message, details);
}

function convertFailure(server: Server, error: unknown): CutlogError {
  if (error instanceof CutlogError) return error;
  const { code = "", message } = error as NodeJS.ErrnoException;
  if (/CERT|UNABLE_TO_VERIFY/.test(code)) {
    return new CutlogError("unauthenticated", `${server.address}: ${message}; check caFile`);
  }
  return new CutlogError("unavailable", `${server.address}: ${message || code}`);
}

function formatTarget({ path, query }: Request, waitMs: number): string {
  const entries = Object.entries({ ...query, timeout: `${Math.ceil(waitMs)}ms` });
  const present = entries.filter(([, value]) => value !== undefined && value !== null);
  for (const [name, value] of present) {
    if (typeof value !== "object" && typeof value !== "function") continue;
    throw new TypeError(`${name} has the type ${typeof value}, expected a string, a number or a boolean`);
  }
  return `${path}?${present.map(([name, value]) => `${name}=${quoteText(String(value))}`).join("&")}`;
}

export class Transport {
  /** The highest position that any response has shown, which is the minimum for a read at "latest". */
  seenPosition = 0;
  readonly #clientId = randomUUID();
  #serverIndex: number;

  constructor(
    readonly servers: Server[],
    readonly timeoutMs: number,
    public historyId?: string,
  ) {
    this.#serverIndex = randomInt(servers.length);
  }

  readonly #observePosition = (position: number): void => {
    if (position > this.seenPosition) this.seenPosition = position;
  };

  getDeadline(): number {
    return performance.now() + this.timeoutMs;
  }

  #parseJSON<T>(body: Buffer): T {
    return decodeValue(JSON.parse(body.toString()), this.#observePosition) as T;
  }

  /** Any body but a gateway's is a proxy's page, which may also be JSON. A refused connection gets a bare 429. */
  async #checkResponse(response: IncomingMessage, request: Request, requestId: string): Promise<void> {
    const { statusCode = 0, headers } = response;
    const [echoedId, historyId] = [headers["cutlog-request-id"], headers["cutlog-history"] as string | undefined];
    if ((echoedId ?? requestId) !== requestId) throw new Error(`the response is for request ${echoedId}`);
    this.historyId ||= historyId;
    if (historyId && historyId !== this.historyId) {
      const cause = `the cluster holds history ${historyId}, expected ${this.historyId}; it was re-created`;
      throw new CutlogError("history_mismatch", cause);
    }
    for (const name of ["cutlog-position", "cutlog-version"]) this.#observePosition(Number(headers[name]));
    const isFromGateway = echoedId !== undefined || historyId !== undefined;
    if (isFromGateway && (statusCode === 200 || (statusCode === 206 && request.rangeStart))) return;
    const mayBeRepeated = isRelayed(response);
    const body = await buffer(response);
    if (isFromGateway || statusCode === 429) {
      const { error } = this.#parseJSON<{ error?: ErrorFields }>(body);
      request.mayHaveArrived ||= mayBeRepeated && TRANSIENT_CODES.some((code) => code === error?.code);
      if (error?.code && (statusCode < 500 || error.code === "unavailable")) throw createError(error);
    }
    if (statusCode === 413) throw new ProxyLimitError("limit_exceeded", "raise the proxy's limit for request bodies");
    throw new Error(`status ${statusCode}, which is not a gateway's response`);
  }

  /** A proxy may discard the bytes of an established connection, so this leaves time to retry on a new one. */
  #selectHeaderTimeout(server: Server, request: Request, waitMs: number, failureCount: number): number {
    const factor = 2 ** Math.min(failureCount, 10);
    let limitMs = Infinity;
    if (this.servers.length > 1) limitMs = FIRST_ATTEMPT_MS * factor;
    else if (failureCount === 0 && server.hasIdleConnection()) limitMs = Math.max(FIRST_ATTEMPT_MS, waitMs / 2);
    const sizeMs = (request.body?.length ?? 0) * FIRST_ATTEMPT_MS_PER_BYTE;
    const uploadMs = Math.max(sizeMs, Math.min(sizeMs * factor, this.timeoutMs));
    return Math.min(waitMs + RESPONSE_GRACE_MS, (request.pollMs ?? 0) + limitMs) + uploadMs;
  }

  async *#attempt<T>(server: Server, request: Request, read: ResponseReader<T>, waitMs: number, failureCount: number) {
    const requestId = randomUUID();
    const headers = {
      "cutlog-request-id": requestId,
      "cutlog-client-id": this.#clientId,
      "cutlog-history": this.historyId ?? "",
      ...(request.rangeStart ? { range: `bytes=${request.rangeStart}-` } : {}),
    };
    const { method, signal, body } = request;
    const timeout = this.#selectHeaderTimeout(server, request, waitMs, failureCount);
    const path = formatTarget(request, waitMs);
    const { outgoing, response } = server.startRequest({ method, path, headers, timeout, signal }, body);
    let isComplete = false;
    try {
      const incoming = await response;
      const bodyMs = Math.min(this.timeoutMs / 2, MAX_SERVER_WAIT_MS + RESPONSE_GRACE_MS);
      outgoing.setTimeout(Math.max(bodyMs, RESPONSE_GRACE_MS));
      incoming.once("end", () => {
        isComplete = outgoing.writableFinished;
      });
      await this.#checkResponse(incoming, request, requestId);
      yield* read(incoming);
    } catch (error) {
      signal?.throwIfAborted();
      const failure = convertFailure(server, error);
      // The other idle connections are older, and each would cost another timeout.
      if (failure !== error && outgoing.reusedSocket) server.closeIdleConnections();
      const { syscall } = error as NodeJS.ErrnoException;
      request.mayHaveArrived ||= failure.code === "unavailable" && syscall !== "connect" && syscall !== "getaddrinfo";
      throw failure;
    } finally {
      if (!isComplete) outgoing.destroy();
    }
  }

  /**
   * Yields from read(response). After a retryable failure, it repeats the request as it then is.
   * The timeout runs from the last item. Until the first, deadline replaces it.
   */
  async *stream<T>(request: Request, read: ResponseReader<T>, deadline = this.getDeadline()): AsyncGenerator<T> {
    const denyingServers = new Set<Server>();
    for (let failureCount = 0; ; failureCount++) {
      if (request.fetchCondition) request.query = await request.fetchCondition(deadline);
      const waitMs = Math.min(Math.max(deadline - performance.now(), 1), request.pollMs ?? MAX_SERVER_WAIT_MS);
      const index = this.#serverIndex;
      const server = this.servers[index] as Server;
      try {
        for await (const item of this.#attempt(server, request, read, waitMs, failureCount)) {
          yield item;
          // The timeout does not include the normal silence after a follow's last line.
          [deadline, failureCount] = [this.getDeadline() + (request.query?.follow ? RESPONSE_GRACE_MS : 0), 0];
        }
        return;
      } catch (error) {
        if (!(error instanceof CutlogError)) throw error;
        if (isDenial(error)) denyingServers.add(server);
        const isServerFailure = isDenial(error) || hasCode(error, "unavailable", "overloaded");
        if (isServerFailure) this.#serverIndex = (index + 1) % this.servers.length;
        const isContended = error.code === "fenced" && request.fetchCondition;
        const isFinal = isDenial(error)
          ? denyingServers.size === this.servers.length
          : !isServerFailure && !isContended && error.code !== "position_not_published";
        if (isFinal || performance.now() >= deadline) {
          throw isContended ? new CutlogError("unavailable", "concurrent opens contend for the log") : error;
        }
      }
      await sleep(Math.random() * Math.min(2 ** (failureCount + 1), MAX_BACKOFF_MS));
    }
  }

  /** Parsing is part of the attempt, so a truncated body is retried. */
  async fetchJSON<T>(request: Request, deadline?: number): Promise<T> {
    const parseBody = (body: Buffer) => this.#parseJSON<T>(body);
    async function* readBody(response: IncomingMessage) {
      yield parseBody(await buffer(response));
    }
    let result: T | undefined;
    for await (result of this.stream(request, readBody, deadline));
    return result as T;
  }

  /** Yields the lines of a stream. The caller moves request.query past each, so that a retry resumes there. */
  streamLines<T>(request: Request): AsyncGenerator<T> {
    return this.stream(request, (response) => this.#readLines<T>(response));
  }

  async *#readLines<T>(response: IncomingMessage): AsyncGenerator<T> {
    let parts: Buffer[] = [];
    let hasEnded = false;
    for await (let chunk of response as AsyncIterable<Buffer>) {
      for (let end = chunk.indexOf("\n"); end >= 0; end = chunk.indexOf("\n")) {
        const line = this.#parseJSON<T & { error?: ErrorFields; end?: true }>(
          Buffer.concat([...parts, chunk.subarray(0, end)]),
        );
        [parts, chunk] = [[], chunk.subarray(end + 1)];
        if (line.error) throw createError(line.error);
        if (line.end) hasEnded = true;
        else yield line as T;
      }
      parts.push(chunk);
    }
    if (!hasEnded) throw new Error("the stream was truncated");
  }
}
