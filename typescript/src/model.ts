/** The API's values. They are its JSON objects, with names in camel case and base64 decoded. */

export type Mode = "file" | "executable" | "symlink" | "submodule";
/** A position, a tag, "head" or "latest". */
export type At = number | string;
export type Content = string | Uint8Array;

/** The version that the agent read (0: the file must be absent), or its own earlier change that put the file. */
export type Base = { baseVersion: number; baseSequence?: never } | { baseSequence: number; baseVersion?: never };
export type Operation = Base & { path: string } & (
    | { op: "put"; content: Content; mode?: Mode }
    | { op: "delete" | "assert" }
  );

export interface Conflict {
  path?: string;
  reason: "version_mismatch" | "path_collision" | "previous_not_applied" | "mode_mismatch";
  /** The position and the agent of the winner, if there is one. */
  position: number;
  agent?: string;
}

export interface Receipt {
  agent: string;
  sequence: number;
  status: "durable" | "applied" | "conflict" | "invalid";
  /** Absent while the status is "durable". */
  position?: number;
  conflicts?: Conflict[];
}

export interface Head {
  position: number;
  historyHash: string;
  treeDigest: string;
}

export interface Change extends Omit<Receipt, "position">, Head {
  message: string;
  time: string;
  requiresPrevious: boolean;
  files: (Base & { op: Operation["op"]; path: string; mode?: Mode; size?: number; sha256?: string })[];
}

export interface Entry {
  path: string;
  /** The base of the next edit. */
  version: number;
  mode: Mode;
  size: number;
  sha256: string;
}

export interface File extends Entry {
  content: Uint8Array;
  /** Decodes the content as UTF-8, with any byte order mark. It throws if the content is not UTF-8. */
  getText(): string;
}

export interface Directory {
  path: string;
  mode: "directory";
}

/** With `filesOnly`, and for a binary file, there is no line and no text. */
export interface Match {
  path: string;
  version: number;
  line?: number;
  text?: string;
  binary?: true;
  textTruncated?: true;
}

export interface Difference {
  path: string;
  old: Entry | null;
  new: Entry | null;
}

export interface AgentSummary {
  agent: string;
  suspended: boolean;
  /** In the last 10 to 20 seconds. The counts cover all changes of the agent. */
  savesPerSecond: number;
  bytes: number;
  conflicts: number;
  lastSequence: number;
  lastPosition: number;
  lastTime?: string;
}

export interface Retention {
  oldestPosition: number;
  taggedPositions?: number[];
  maxAgeSeconds?: number;
}

export interface Status {
  position: number;
  problems: string[];
  nodes: { name: string; role: string; healthy: boolean }[];
}
