// The accounts in shortfall. The stream alone says who is in it; reads only bring newer figures.

import { toCents } from "./decimal.js";

/** One account's latest answer. */
class Entry {
  answer = null;
  shortfallCents = 0n;

  /** Ignores an answer older than the one it has. */
  update(answer) {
    if (this.answer && answer.position < this.answer.position) return;
    this.answer = answer;
    this.shortfallCents = toCents(answer.shortfall);
  }
}

export class Watchlist {
  /** When every account's place in the order was last known; null until the first list. */
  rankedAt = null;
  #entries = new Map();
  #open = { account: null, entry: null };

  get size() {
    return this.#entries.size;
  }

  replaceShard(shard, answers, heardAt) {
    const listed = new Set(answers.map((answer) => answer.account));
    for (const [account, entry] of this.#entries) {
      if (entry.answer.shard === shard && !listed.has(account)) this.#entries.delete(account);
    }
    for (const answer of answers) this.enter(answer, heardAt);
    this.rankedAt ??= heardAt;
  }

  enter(answer, heardAt) {
    if (!this.#entries.has(answer.account)) this.#entries.set(answer.account, new Entry());
    this.update(answer, heardAt);
  }

  leave(answer, heardAt) {
    this.update(answer, heardAt);
    this.#entries.delete(answer.account);
  }

  update(answer, askedAt) {
    const dated = { ...answer, askedAt };
    this.#entries.get(answer.account)?.update(dated);
    if (answer.account === this.#open.account) this.#open.entry.update(dated);
  }

  /** Follows one more account, in shortfall or not, so that its panel and its row never disagree. */
  open(account) {
    this.#open = { account, entry: new Entry() };
    this.#open.entry.answer = this.#entries.get(account)?.answer ?? null;
    return this.#open.entry;
  }

  /** Worst first, then by name. Only accounts whose names hold the filter, in either case. */
  ranked(filter) {
    const wanted = filter.toLowerCase();
    const all = [...this.#entries.values()];
    return (wanted ? all.filter(({ answer }) => answer.account.toLowerCase().includes(wanted)) : all).sort(worstFirst);
  }

  count(flag) {
    let count = 0;
    for (const { answer } of this.#entries.values()) if (answer[flag]) count++;
    return count;
  }
}

function worstFirst(one, other) {
  if (one.shortfallCents !== other.shortfallCents) return one.shortfallCents > other.shortfallCents ? -1 : 1;
  return one.answer.account < other.answer.account ? -1 : 1;
}
