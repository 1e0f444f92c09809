// A form that asks the node a question, and shows the reply as tables.

import { element, fillHeadings, setText } from "./dom.js";
import { ageBadge, showFlags } from "./flags.js";
import { PagedTable } from "./paged-table.js";
import { now } from "./time.js";

const AGE_INTERVAL_MS = 250;

export class Question {
  #form;
  #ask;
  #result = element("div", { className: "result", ariaLive: "polite" });
  #badges = element("span", { className: "flags", ariaLive: "off" });
  #note = element("span", { className: "note", ariaLive: "off" });
  #asking = new AbortController();
  #shown = {};

  /**
   * `ask` takes the API and the form's fields, and resolves with {summary, paragraphs, tables, flags, note}. A result
   * that is `ofPresent` turns stale as it stays on screen. One with the `content` of that shown leaves the page as it is.
   */
  constructor(form, api, ask) {
    this.#form = form;
    this.#ask = (signal) => ask(api.until(signal), Object.fromEntries(new FormData(form)));
    form.append(this.#result);
    form.addEventListener("input", () => this.clear());
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.clear();
      form.dataset.asked = "";
      this.#show({ note: "Working…" });
      this.#read();
    });
    setInterval(() => this.#drawFlags(), AGE_INTERVAL_MS);
  }

  /** Asks again if a reply is in view, which stays until the next has come. */
  async refresh() {
    if (this.#shown.askedAt && !this.#form.hidden) await this.#read();
  }

  async #read() {
    const { signal } = this.#asking;
    const askedAt = now();
    // The last reply outlasts a failure, and keeps the time at which it was asked for.
    const result = await this.#ask(signal).catch((error) => ({
      ...(this.#shown.askedAt && this.#shown),
      error: error.message,
    }));
    if (!signal.aborted) this.#show({ askedAt, ...result });
  }

  #drawFlags() {
    const { flags = {}, ofPresent, error } = this.#shown;
    const stale = (ofPresent && (ageBadge(this.#shown) || Boolean(error))) || flags.stale;
    showFlags(this.#badges, { ...flags, stale });
  }

  /** A reply never stands beside another account, or other fields, than it was for. */
  clear() {
    this.#asking.abort();
    this.#asking = new AbortController();
    delete this.#form.dataset.asked;
    this.#show({});
  }

  #show(result) {
    const { summary = "", paragraphs = [], tables = [], flags = {}, note = "", error = "", content } = result;
    const isSame = content !== undefined && content === this.#shown.content && error === (this.#shown.error ?? "");
    this.#shown = result;
    this.#drawFlags();
    setText(this.#note, note);
    if (isSame) return;
    const about = [element("span", { className: "strong" }, summary), this.#badges, this.#note];
    // A table of accounts marks each of its rows itself.
    const stale = Boolean(error) || (Boolean(flags.stale) && !flags.accounts);
    this.#result.replaceChildren(
      element("p", { className: "error" }, error),
      element("p", { className: "about" }, ...about.flatMap((part) => [part, " "])),
      ...paragraphs.map((text) => element("p", { className: "about prose" }, text)),
      ...tables.filter(({ rows }) => rows.length > 0).map((table) => createTable(table, stale)),
    );
  }
}

/** Its headings are those of the columns of words, the last of which may wrap, and then those of the figures. */
function createTable({ words, figures, rows }, stale) {
  const table = element("table", { className: stale ? "is-stale" : "" }, element("thead", {}, element("tr")));
  fillHeadings(table, [
    ...words.map((text, column) => [text, column === words.length - 1 ? "name" : ""]),
    ...figures.map((text) => [text, "number"]),
  ]);
  new PagedTable(table).show(rows);
  return table;
}
