// Follows the shortfall stream into the watchlist, resumes it when it breaks, and keeps what its heartbeats say.

import { eventBatches } from "./events.js";
import { duration, msSince, now, pause, secondsSince } from "./time.js";

/** Ten missed heartbeats. */
const SILENT_MS = 500;
const GIVE_UP_MS = 6000;
const RETRY_MS = 1000;
/** Even one stale heartbeat is shown for long enough to be seen. */
const STALE_SHOWN_MS = 1000;
const ASLEEP_MS = 2000;
/** How much faster than the node's this machine's clock may run. */
const DRIFT = 0.001;
const WATCH_INTERVAL_MS = 100;

export class Stream {
  #api;
  #watchlist;
  #connection = new AbortController();
  #lastEventId = "";
  /** A browser makes six connections to a node for calls with cookies, and six more for those without. */
  #credentials = "omit";
  #hasOpenedApart = false;
  #problem = "";
  #shardsAwaitingList = new Set();
  #shardsListed = new Set();
  #watchedAt = now();
  #heardAt = null;
  #beatAt = null;
  #reasons = new Map();
  /** The heartbeat of this connection that came quickest, or its start, as {at, sentMs}. */
  #quickest = null;
  #lagMs = 0;
  /** The oldest prices of the last second or so: a figure that changed 20 times a second could not be read. */
  #age = { shownMs: 0, worstMs: 0, since: null };

  constructor(api, watchlist) {
    this.#api = api;
    this.#watchlist = watchlist;
    document.addEventListener("visibilitychange", () => this.#watch());
    setInterval(() => this.#watch(), WATCH_INTERVAL_MS);
    this.#follow();
  }

  /** Why nothing can be trusted, as {state, word, reason}; null while heartbeats arrive. */
  get trouble() {
    if (document.hidden) return { state: "lost", word: "Paused", reason: "Every figure is stale: this tab is hidden." };
    if (!this.#beatAt) {
      return { state: this.#problem ? "lost" : "stale", word: "Connecting", reason: this.#problem };
    }
    if (!this.#problem && msSince(this.#beatAt) <= SILENT_MS) {
      const late = `Every figure is stale: the stream reaches this page ${duration(this.#lagMs)} late.`;
      return this.#lagMs > SILENT_MS ? { state: "stale", word: "Stale: slow link", reason: late } : null;
    }
    const reason = `Every figure is stale: ${this.#problem || "the node is silent"}.`;
    return { state: "lost", word: "No connection", reason: `${reason} Last heard ${secondsSince(this.#beatAt)} ago.` };
  }

  /** Why the heartbeats of the last second were stale. */
  get reasons() {
    for (const [message, { heardAt }] of this.#reasons) {
      if (msSince(heardAt) > STALE_SHOWN_MS) this.#reasons.delete(message);
    }
    return [...this.#reasons.values()];
  }

  get ageMs() {
    return this.#age.shownMs;
  }

  /** Whether changes were missed, and the list that replaces them is still to come. */
  get awaitsList() {
    return this.#shardsAwaitingList.size > 0;
  }

  hasListed(shard) {
    return this.#shardsListed.has(shard);
  }

  /** Heartbeats that piled up during a sleep would pass for new ones, so a page that slept drops its connection. */
  #watch() {
    if (document.hidden || msSince(this.#watchedAt) > ASLEEP_MS) this.#drop("this tab was asleep");
    else if (msSince(this.#heardAt) > GIVE_UP_MS) this.#drop("the node is silent");
    this.#watchedAt = now();
  }

  #drop(problem) {
    this.#problem = problem;
    this.#connection.abort();
  }

  async #follow() {
    for (;;) {
      while (document.hidden) await pause(WATCH_INTERVAL_MS);
      this.#connection = new AbortController();
      this.#heardAt = now();
      const problem = await this.#readUntilBroken(this.#connection.signal);
      if (this.#connection.signal.aborted) continue;
      this.#drop(problem);
      await pause(RETRY_MS);
    }
  }

  async #readUntilBroken(signal) {
    try {
      const response = await this.#open(signal);
      this.#quickest = { at: now(), sentMs: 0 };
      for await (const events of eventBatches(response.body)) {
        if (msSince(this.#watchedAt) > ASLEEP_MS) this.#watch();
        signal.throwIfAborted();
        this.#heardAt = now();
        for (const event of events) this.#apply(event);
      }
      return "the node ended the stream";
    } catch (error) {
      return error instanceof TypeError ? "the connection broke" : error.message;
    }
  }

  /** It leaves the reads' connections alone, unless that has never worked: a proxy may want its cookie. */
  async #open(signal) {
    const options = { headers: { "Last-Event-ID": this.#lastEventId }, credentials: this.#credentials, signal };
    try {
      const response = await this.#api.open("v1/shortfalls/stream?stale=ok&updates=0.1", options);
      this.#hasOpenedApart ||= this.#credentials === "omit";
      return response;
    } catch (error) {
      this.#credentials = this.#hasOpenedApart || this.#credentials !== "omit" ? "omit" : "same-origin";
      throw error;
    }
  }

  #apply({ id, event, data }) {
    if (event === "error") throw new Error(data.error);
    if (event === "heartbeat") this.#beat(data);
    if (["enter", "leave", "flag"].includes(event)) this.#watchlist.place(data, this.#heardAt);
    if (event === "update") this.#watchlist.update(data, this.#heardAt);
    if (event === "gap") this.#shardsAwaitingList.add(data.shard);
    if (event === "list") {
      this.#watchlist.replaceShard(data.shard, [...data.accounts, ...data.doubtful], this.#heardAt);
      this.#shardsAwaitingList.delete(data.shard);
      this.#shardsListed.add(data.shard);
    }
    this.#lastEventId = id;
  }

  #beat({ price_age_ms: ageMs, stale, reasons, sent_ms: sentMs }) {
    // Heartbeats that queue on a slow link still come one after another, and each was fresh when it was sent.
    this.#lagMs = msSince(this.#quickest.at) * (1 - DRIFT) - (sentMs - this.#quickest.sentMs);
    if (this.#lagMs < 0) this.#quickest = { at: now(), sentMs };
    this.#problem = "";
    this.#beatAt = this.#heardAt;
    for (const reason of reasons) this.#reasons.set(reason.message, { ...reason, heardAt: this.#heardAt });
    this.#age.worstMs = Math.max(this.#age.worstMs, ageMs);
    if (stale || msSince(this.#age.since) > STALE_SHOWN_MS) {
      this.#age = { shownMs: this.#age.worstMs, worstMs: 0, since: this.#heardAt };
    }
  }
}
