// A form that asks the node a question, and shows the reply as tables.

import { element, fillHeadings, fillTable } from "./dom.js";
import { showFlags } from "./flags.js";

export class Question {
  #form;
  #result = element("div", { className: "result", ariaLive: "polite" });
  #asking = new AbortController();

  /** `ask` takes the API and the form's fields, and resolves with {summary, paragraphs, tables, flags, note}. */
  constructor(form, api, ask) {
    this.#form = form;
    form.append(this.#result);
    form.addEventListener("input", () => this.clear());
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      this.clear();
      const { signal } = this.#asking;
      form.dataset.asked = "";
      this.#show({ note: "Working…" });
      const fields = Object.fromEntries(new FormData(form));
      const result = await ask(api.until(signal), fields).catch((error) => ({ error: error.message }));
      if (!signal.aborted) this.#show(result);
    });
  }

  /** A reply never stands beside another account, or other fields, than it was for. */
  clear() {
    this.#asking.abort();
    this.#asking = new AbortController();
    delete this.#form.dataset.asked;
    this.#show({});
  }

  #show({ summary = "", paragraphs = [], tables = [], flags = {}, note = "", error = "" }) {
    const badges = element("span", { className: "flags" });
    showFlags(badges, flags);
    const about = [
      element("span", { className: "strong" }, summary),
      badges,
      element("span", { className: "note" }, note),
    ];
    // A table of accounts marks each of its rows itself.
    const stale = Boolean(flags.stale) && !flags.accounts;
    this.#result.replaceChildren(
      element("p", { className: "error", textContent: error }),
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
  fillTable(table, rows);
  return table;
}
