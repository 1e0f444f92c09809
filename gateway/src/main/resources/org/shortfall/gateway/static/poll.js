// Repeats a call while the page is visible, one at a time, and keeps its last result.

import { msSince, now } from "./time.js";

/** Starts a call that often, but always rests a little between two. */
export function every(intervalMs) {
  return (tookMs) => Math.max(intervalMs - tookMs, intervalMs / 10);
}

/** For a call whose cost grows with its subject, and whose result is on screen: it gets a tenth of the time. */
export function afterCostlyCall(_tookMs, costMs) {
  return Math.min(15_000, Math.max(1000, 10 * costMs));
}

/** For a call that makes the node go over every account, which delays fills: it gets a fiftieth of the time. */
export function afterSweep(_tookMs, costMs) {
  return Math.min(30_000, Math.max(1000, 50 * costMs));
}

export class Poll {
  /** The last good result, which outlasts a failure. */
  value = null;
  error = null;
  #call;
  #restMs;
  #timer;
  #turn = 0;
  #lastTookMs = 0;
  #unansweredSince = null;

  /** `restMs` turns the time that a call took, and the lesser of that and the last call's, into the wait before the next. */
  constructor(restMs, call) {
    this.#restMs = restMs;
    this.#call = call;
    this.again();
  }

  /** Calls at once. The result of a call still under way is dropped. */
  async again() {
    this.stop();
    const turn = this.#turn;
    const startedAt = now();
    const outcome = document.hidden ? {} : await this.#attempt();
    if (turn !== this.#turn) return;
    Object.assign(this, outcome);
    // A call that timed out was not costly, and one slow call may only have met a pause. Neither earns a long rest.
    const tookMs = outcome.error ? 0 : msSince(startedAt);
    this.#timer = setTimeout(() => this.again(), this.#restMs(tookMs, Math.min(tookMs, this.#lastTookMs)));
    this.#lastTookMs = tookMs;
  }

  /** How long its calls have gone with no reply of any kind. */
  get unansweredMs() {
    return this.#unansweredSince ? msSince(this.#unansweredSince) : 0;
  }

  stop() {
    clearTimeout(this.#timer);
    this.#turn++;
  }

  async #attempt() {
    this.#unansweredSince ??= now();
    try {
      const value = await this.#call();
      this.#unansweredSince = null;
      return { value, error: null };
    } catch (error) {
      if (error.status) this.#unansweredSince = null;
      return { error };
    }
  }
}
