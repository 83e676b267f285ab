import type { Receipt } from "./model.js";

export type ErrorCode =
  | "invalid_argument"
  | "unauthenticated"
  | "permission_denied"
  | "agent_suspended"
  | "not_found"
  | "position_not_published"
  | "position_expired"
  | "sequence_expired"
  | "fenced"
  | "sequence_gap"
  | "sequence_reused"
  | "history_mismatch"
  | "merge_conflict"
  | "limit_exceeded"
  | "undecodable_content"
  | "content_lost"
  | "content_redacted"
  | "overloaded"
  | "unavailable";

export interface ErrorDetails {
  /** For `merge_conflict`: the first 100 files that do not merge. */
  paths?: string[];
  /** For `sequence_gap`. */
  nextSequence?: number;
  /** For `position_expired`. */
  oldestPosition?: number;
}

/** A failed request, with the code of the HTTP API. */
export class CutlogError extends Error {
  override name = "CutlogError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly details: ErrorDetails = {},
  ) {
    super(`${code}: ${message}`);
  }
}

/** A save may still appear. Its agent sends it again before its next save. */
export class UnknownOutcomeError extends CutlogError {
  override name = "UnknownOutcomeError";

  constructor(
    readonly sequence: number,
    message: string,
    /** Has the result that the save would have had. It never returns another writer's receipt. */
    readonly retry: () => Promise<Receipt>,
  ) {
    super("unavailable", `the outcome of sequence ${sequence} is unknown: ${message}`);
  }
}

/** A reverse proxy refused the size of a body. Another server's proxy may accept it, or may have accepted it. */
export class ProxyLimitError extends CutlogError {}

export function hasCode(error: unknown, ...codes: ErrorCode[]): boolean {
  return error instanceof CutlogError && codes.includes(error.code);
}
