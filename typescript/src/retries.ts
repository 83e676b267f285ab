import { hasCode } from "./errors.js";
import type { Receipt } from "./model.js";
import type { Request, Transport } from "./transport.js";

// A request keeps its rank when it is repeated, so a short poll only bounds the wait for a gateway that has stopped.
const TURN_POLL_MS = 1000;

/** At position, changedFiles are the only files of the lost change whose base is not current. */
export interface Turn {
  position: number;
  changedFiles?: { path: string }[];
}

/** Spaces the attempts of one edit. Create it before the first, from which the client's timeout runs. */
export class RetryPacer {
  readonly #deadline: number;
  #attemptStart = performance.now();
  #firstPosition?: number;

  constructor(
    private readonly transport: Transport,
    private readonly agentRoute: string,
  ) {
    this.#deadline = transport.getDeadline();
  }

  /** Returns undefined if the receipt has no version mismatch, or if the timeout ends first. */
  async waitForTurn({ sequence, position = 0, conflicts }: Receipt): Promise<Turn | undefined> {
    if (!conflicts?.some((conflict) => conflict.reason === "version_mismatch")) return undefined;
    this.#firstPosition ??= position;
    const duration = `${Math.ceil(performance.now() - this.#attemptStart)}ms`;
    const query = { first_position: this.#firstPosition, attempt_duration: duration };
    const path = `${this.agentRoute}/changes/${sequence}/turn`;
    try {
      while (performance.now() < this.#deadline) {
        const request: Request = { method: "POST", path, query, pollMs: TURN_POLL_MS };
        const turn = await this.transport.fetchJSON<Turn & { granted: boolean }>(request, this.#deadline);
        this.#attemptStart = performance.now();
        if (turn.granted) return turn;
      }
    } catch (error) {
      if (hasCode(error, "sequence_expired")) return { position }; // the attempt is too old to have a turn
      if (!hasCode(error, "unavailable")) throw error;
    }
    return undefined;
  }
}
