// Repeats a call while the page is visible, one at a time, and keeps its last result.

import { msSince, now } from "./time.js";

/** Starts a call that often, but always rests a little between two. */
export function every(intervalMs) {
  return (tookMs) => Math.max(intervalMs - tookMs, intervalMs / 10);
}

export class Poll {
  /** The last good result, which outlasts a failure. */
  value = null;
  error = null;
  #call;
  #restMs;
  #timer;
  #turn = 0;

  /** `restMs` turns the time that a call took into the wait before the next. */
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
    this.#timer = setTimeout(() => this.again(), this.#restMs(msSince(startedAt)));
  }

  stop() {
    clearTimeout(this.#timer);
    this.#turn++;
  }

  async #attempt() {
    try {
      return { value: await this.#call(), error: null };
    } catch (error) {
      return { error };
    }
  }
}
