/** Client of cutlog, a replicated version store. docs/typescript.md is the manual. */

export { Agent, type SaveOptions } from "./agent.js";
export * from "./client.js";
export { CutlogError, type ErrorCode, type ErrorDetails, UnknownOutcomeError } from "./errors.js";
export type * from "./model.js";
