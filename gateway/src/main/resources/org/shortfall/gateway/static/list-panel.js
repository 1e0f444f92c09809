// The accounts in shortfall or in doubt, worst first: their order, the filter, and choosing one.

import { grouped } from "./decimal.js";
import { nameShards } from "./diagnosis.js";
import { byId, setText } from "./dom.js";
import { ListReader } from "./list-reader.js";
import { ListRows } from "./list-rows.js";
import { Search } from "./search.js";
import { secondsSince } from "./time.js";

/** Rows just out of view are read too, so that they are fresh when they move into it. */
const SPARE_ROWS = 10;
/** Far down a long list, neighbours differ by cents: each fresh figure would send its row out of view. */
const HELD_BELOW_ROW = 50;
const MOST_NAMED = 3;
const DOUBTS_HIDE = "A doubt can hide a shortfall. Those in doubt are listed last, least excess first.";

export class ListPanel {
  #watchlist;
  #selection;
  #reader;
  #rows = new ListRows();
  #search;
  #entries = [];
  #inView = [];
  #rankProblem = "";

  constructor(api, watchlist, selection, redraw) {
    this.#watchlist = watchlist;
    this.#selection = selection;
    this.#reader = new ListReader(api, watchlist, () => this.#inView);
    this.#search = new Search(api, selection, () => this.#entries.map(({ answer }) => answer.account));
    byId("list").addEventListener("scroll", redraw);
    byId("list").addEventListener("keydown", (event) => this.#move(event));
    // Not on click: the rows can change places between the press and the release.
    byId("list-rows").addEventListener("mousedown", ({ target }) => {
      const row = target.closest(".row");
      if (row) selection.open(row.dataset.account);
    });
    byId("rank").addEventListener("click", () => this.#rankNow());
    byId("search").addEventListener("input", () => this.#backToTop());
    document.addEventListener("keydown", (event) => this.#shortcut(event));
  }

  draw({ state, missingShards, laggingShards, downShards }, overridden) {
    const connected = state !== "lost";
    const held = this.#rows.first > HELD_BELOW_ROW;
    if (!held) this.#sort();
    // A filtered list has rows from anywhere in the whole.
    const lastInView = this.#search.text ? this.#watchlist.size : this.#rows.first + this.#rows.pageSize;
    this.#reader.rankDownTo(this.#entries.length > this.#rows.pageSize ? lastInView : 0, () => this.#sort());
    if (this.#selection.account === null && this.#entries.length > 0) {
      this.#selection.open(this.#entries[0].answer.account);
    }
    const first = this.#rows.first;
    this.#inView = this.#entries.slice(Math.max(0, first - SPARE_ROWS), first + this.#rows.pageSize + SPARE_ROWS);
    // A read of a shard that is down takes seconds to fail, and would hold up the others.
    this.#inView = this.#inView.filter(({ answer }) => !downShards.includes(answer.shard));
    this.#rows.draw(this.#entries, this.#selection.account, connected);
    const gaps = this.#watchlist.rankedAt ? describeGaps(missingShards, laggingShards) : "";
    const { shortCount, doubtfulCount } = this.#watchlist;
    const count = `${gaps ? "At least " : ""}${grouped(shortCount)}`;
    setText(byId("shortfall-count"), this.#watchlist.rankedAt ? count : "Accounts");
    setText(byId("doubtful-count"), doubtfulCount > 0 ? `, ${grouped(doubtfulCount)} more in doubt` : "");
    setText(byId("list-gaps"), gaps);
    setText(byId("list-doubts"), doubtfulCount > 0 ? DOUBTS_HIDE : "");
    setText(byId("list-overrides"), describeOverrides(overridden));
    setText(byId("list-empty"), this.#entries.length > 0 ? "" : this.#whyEmpty(state, gaps));
    setText(byId("list-order"), this.#rankProblem || this.#describeOrder(held));
  }

  #sort() {
    this.#entries = this.#watchlist.ranked(this.#search.text);
  }

  #backToTop() {
    this.#rows.scrollTo(0);
    this.#sort();
  }

  #whyEmpty(state, gaps) {
    if (state === "lost") return "The accounts in shortfall are not known. The bar above says why.";
    if (gaps || !this.#watchlist.rankedAt) return "Waiting for the node.";
    return this.#search.text ? "No account in shortfall matches." : "No account is in shortfall.";
  }

  #describeOrder(held) {
    if (held) return "The rows hold still this far down. Go back to the top to see new accounts.";
    if (this.#reader.readsEveryAccount()) return "Worst first. Every row is read once a second.";
    return `Rows in view are read once a second. The rest were ranked ${secondsSince(this.#watchlist.rankedAt)} ago.`;
  }

  async #rankNow() {
    byId("rank").disabled = true;
    await this.#reader.rank().catch((error) => {
      this.#rankProblem = `Could not rank: ${error.message}.`;
      setTimeout(() => {
        this.#rankProblem = "";
      }, 5000);
    });
    byId("rank").disabled = false;
    this.#backToTop();
  }

  #move(event) {
    const at = this.#entries.findIndex(({ answer }) => answer.account === this.#selection.account);
    const last = this.#entries.length - 1;
    const page = this.#rows.pageSize;
    const target = { ArrowDown: at + 1, ArrowUp: at - 1, PageDown: at + page, PageUp: at - page, Home: 0, End: last };
    if (!(event.key in target) || last < 0) return;
    event.preventDefault();
    const index = Math.max(0, Math.min(last, target[event.key]));
    this.#rows.scrollTo(index);
    this.#selection.open(this.#entries[index].answer.account);
  }

  #shortcut(event) {
    const typing = event.target.matches("input, textarea");
    if (event.key === "/" && !typing) {
      event.preventDefault();
      this.#search.focus();
    } else if (event.key === "Escape" || (event.key === "ArrowDown" && event.target.form === byId("search"))) {
      if (event.key === "Escape") this.#search.clear();
      this.#backToTop();
      byId("list").focus();
    }
  }
}

function describeGaps(missing, lagging) {
  if (missing.length > 0) return `Partial list: it lacks every account of ${nameShards(missing)}.`;
  if (lagging.length === 0) return "";
  return `Partial list: it lacks any account of ${nameShards(lagging)} that has just fallen short.`;
}

function describeOverrides(names) {
  const more = names.length > MOST_NAMED ? ` and ${grouped(names.length - MOST_NAMED)} more` : "";
  const some = `${names.slice(0, MOST_NAMED).join(", ")}${more}`;
  return names.length === 0 ? "" : `An operator's price stands for ${some}, and may keep accounts off this list.`;
}
