// Keeps the list's figures current at little cost to the node: plain reads for the rows in view, and a ranking for the rest.

import { afterSweep, every, Poll } from "./poll.js";
import { msSince, now, pause } from "./time.js";

const REREAD_MS = 1000;
const LOOK_INTERVAL_MS = 100;
/** A browser has six connections to a node, and the stream and the other panels need theirs. */
const READS_AT_ONCE = 3;
const RANKED_ACCOUNTS = 500;
const LONGEST_PAGE = 100_000;

export class ListReader {
  #api;
  #watchlist;
  #entriesInView;
  #triedAt = new WeakMap();
  #depth = RANKED_ACCOUNTS;

  constructor(api, watchlist, entriesInView) {
    this.#api = api;
    this.#watchlist = watchlist;
    this.#entriesInView = entriesInView;
    for (let reader = 0; reader < READS_AT_ONCE; reader++) new Poll(every(LOOK_INTERVAL_MS), () => this.#readDue());
    new Poll(afterSweep, () => this.readsEveryAccount() || this.rank());
  }

  /** Finds accounts out of view that have become some of the worst. */
  async rank() {
    const askedAt = now();
    const worst = await this.#api.read("v1/shortfalls", { limit: this.#depth });
    this.#watchlist.applyRanking(worst, askedAt);
  }

  /**
   * Has rankings reach this row. The order below the last one's end is not known, so a row there is ranked at once, and
   * then `reorder` is called.
   */
  rankDownTo(row, reorder) {
    const depth = Math.min(
      LONGEST_PAGE,
      RANKED_ACCOUNTS * 4 ** Math.max(0, Math.ceil(Math.log2(row / RANKED_ACCOUNTS) / 2)),
    );
    const isDeeper = depth > this.#depth;
    this.#depth = depth;
    // After a failure the next draw tries again.
    if (isDeeper) this.rank().then(reorder, () => pause(REREAD_MS).then(() => this.rankDownTo(0)));
  }

  /** Then plain reads keep the whole order right. */
  readsEveryAccount() {
    return this.#entriesInView().length >= this.#watchlist.size;
  }

  async #readDue() {
    for (let entry = this.#mostOverdue(); entry && !document.hidden; entry = this.#mostOverdue()) {
      this.#triedAt.set(entry, now());
      const answer = await this.#api.answer(entry.answer.account);
      this.#watchlist.update(answer, answer.askedAt);
      // A row that holds still can outlast its account's place in the watchlist.
      entry.update(answer);
    }
  }

  #mostOverdue() {
    let most = { entry: null, waitedMs: REREAD_MS };
    for (const entry of this.#entriesInView()) {
      const waitedMs = msSince(this.#triedAt.get(entry));
      if (waitedMs > most.waitedMs) most = { entry, waitedMs };
    }
    return most.entry;
  }
}
