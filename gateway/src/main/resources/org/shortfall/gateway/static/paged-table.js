// A table that shows its rows a page at a time. A browser takes many seconds to lay out tens of thousands.

import { grouped } from "./decimal.js";
import { element, fillTable, setText } from "./dom.js";

const PAGE = 500;

export class PagedTable {
  #table;
  #rows = [];
  #first = 0;
  #note = element("span", { className: "note" });
  #earlier = element("button", { type: "button", ariaLabel: "Previous page" }, "‹");
  #later = element("button", { type: "button", ariaLabel: "Next page" }, "›");
  #pager = element("caption", { className: "pager" }, this.#note, " ", this.#earlier, " ", this.#later);

  constructor(table) {
    this.#table = table;
    this.#earlier.addEventListener("click", () => this.#turnTo(this.#first - PAGE));
    this.#later.addEventListener("click", () => this.#turnTo(this.#first + PAGE));
  }

  /** It stays on its page while that has rows. */
  show(rows) {
    this.#rows = rows;
    if (rows.length <= PAGE) this.#pager.remove();
    else if (!this.#pager.parentNode) this.#table.prepend(this.#pager);
    this.#turnTo(this.#first < rows.length ? this.#first : 0);
  }

  #turnTo(first) {
    const page = this.#rows.slice(first, first + PAGE);
    this.#first = first;
    fillTable(this.#table, page);
    setText(this.#note, `${grouped(first + 1)}–${grouped(first + page.length)} of ${grouped(this.#rows.length)}`);
    this.#earlier.disabled = first === 0;
    this.#later.disabled = first + PAGE >= this.#rows.length;
  }
}
