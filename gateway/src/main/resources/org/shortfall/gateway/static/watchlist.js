// The accounts in shortfall, and those whose doubts could hide one.
// The stream alone says who is in it; reads only bring newer figures.

import { toCents } from "./decimal.js";

/** One account's latest answer. */
class Entry {
  answer = null;
  /** Its shortfall, or minus its excess. It is less if a later ranking has shown that it must be less by now. */
  rankCents = 0n;
  /** The same as last read, which orders those that a ranking has lowered alike. */
  lastCents = 0n;

  /** Ignores an answer older than the one it has. */
  update(answer) {
    if (this.answer && answer.position < this.answer.position) return;
    this.answer = answer;
    this.lastCents = toCents(answer.shortfall) || -toCents(answer.excess);
    this.rankCents = this.lastCents;
  }
}

export class Watchlist {
  /** When every account's place in the order was last known; null until the first list. */
  rankedAt = null;
  #entries = new Map();
  #short = new Set();
  #open = { account: null, entry: null };

  get size() {
    return this.#entries.size;
  }

  get shortCount() {
    return this.#short.size;
  }

  /** The accounts that are not in shortfall by their figures, which are in doubt. */
  get doubtfulCount() {
    return this.#entries.size - this.#short.size;
  }

  replaceShard(shard, answers, heardAt) {
    const listed = new Set(answers.map((answer) => answer.account));
    for (const [account, entry] of this.#entries) {
      if (entry.answer.shard === shard && !listed.has(account)) this.#remove(account);
    }
    for (const answer of answers) this.place(answer, heardAt);
    this.rankedAt ??= heardAt;
  }

  /** Takes the stream's word on an account. A wrong price can lift one out of shortfall, so it stays while in doubt. */
  place(answer, heardAt) {
    const { account, incomplete } = answer;
    if (!this.#entries.has(account)) this.#entries.set(account, new Entry());
    this.update(answer, heardAt);
    if (isShort(answer)) this.#short.add(account);
    else if (incomplete) this.#short.delete(account);
    else this.#remove(account);
  }

  update(answer, askedAt) {
    const dated = { ...answer, askedAt };
    this.#entries.get(answer.account)?.update(dated);
    if (answer.account === this.#open.account) this.#open.entry.update(dated);
  }

  /** Takes a page of the worst. The old figure of an account that is not on it must not keep that account above them. */
  applyRanking({ accounts, doubtful, tags }, askedAt) {
    const positions = new Map(tags.map(({ shard, position }) => [shard, position]));
    const ceilingCents = toCents(accounts.at(-1)?.shortfall ?? "0") - 1n;
    for (const entry of this.#entries.values()) {
      const older = entry.answer.position < positions.get(entry.answer.shard);
      if (older && entry.rankCents > ceilingCents) entry.rankCents = ceilingCents;
    }
    for (const answer of [...accounts, ...doubtful]) this.update(answer, askedAt);
    this.rankedAt = askedAt;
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

  #remove(account) {
    this.#entries.delete(account);
    this.#short.delete(account);
  }
}

/** A shortfall may be less than a cent. */
export function isShort({ shortfall }) {
  return /[1-9]/.test(shortfall);
}

function worstFirst(one, other) {
  if (one.rankCents !== other.rankCents) return one.rankCents > other.rankCents ? -1 : 1;
  if (one.lastCents !== other.lastCents) return one.lastCents > other.lastCents ? -1 : 1;
  return one.answer.account < other.answer.account ? -1 : 1;
}
