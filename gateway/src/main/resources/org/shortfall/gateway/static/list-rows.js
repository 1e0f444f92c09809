// A scrolling list that draws only the rows in view, so that 40,000 cost no more than 40.

import { grouped, money } from "./decimal.js";
import { byId, element, fill, setText } from "./dom.js";
import { asShown, showFlags } from "./flags.js";
import { isShort } from "./watchlist.js";

export class ListRows {
  #list = byId("list");
  #rows = byId("list-rows");

  /** The index of the first row in view. */
  get first() {
    return Math.floor(this.#list.scrollTop / this.#rowHeight);
  }

  /** How many rows fit under the heading. */
  get pageSize() {
    return Math.max(1, Math.floor(this.#list.clientHeight / this.#rowHeight) - 1);
  }

  get #rowHeight() {
    // Behind another tab nothing has a height.
    return byId("list-head").getBoundingClientRect().height || 1;
  }

  scrollTo(index) {
    if (index <= this.first) this.#list.scrollTop = index * this.#rowHeight;
    if (index >= this.first + this.pageSize) this.#list.scrollTop = (index + 1 - this.pageSize) * this.#rowHeight;
  }

  draw(entries, selectedAccount, connected) {
    const first = Math.min(this.first, Math.max(0, entries.length - this.pageSize));
    this.#rows.style.setProperty("--count", entries.length);
    this.#rows.style.setProperty("--first", first);
    this.#list.ariaRowCount = entries.length + 1;
    this.#list.removeAttribute("aria-activedescendant");
    fill(this.#rows, entries.slice(first, first + this.pageSize + 2), newRow, (row, { answer }, offset) => {
      const selected = answer.account === selectedAccount;
      drawRow(row, asShown(answer, connected), first + offset + 1);
      row.ariaSelected = selected;
      if (selected) this.#list.setAttribute("aria-activedescendant", row.id);
    });
  }
}

function newRow() {
  const cell = (className, ...children) => element("span", { className, role: "gridcell" }, ...children);
  const who = cell("who", element("span", { className: "name" }), element("span", { className: "flags" }));
  const figures = [cell("number strong"), cell("number"), cell("number")];
  return element("div", { className: "row", role: "row" }, cell("number note"), who, ...figures);
}

function drawRow(row, answer, rank) {
  const [place, who, shortfall, equity, requirement] = row.children;
  const [name, flags] = who.children;
  row.id = `rank-${rank}`;
  row.ariaRowIndex = rank + 1;
  row.dataset.account = answer.account;
  row.classList.toggle("is-stale", answer.stale);
  name.title = answer.account;
  setText(place, grouped(rank));
  setText(name, answer.account);
  showFlags(flags, answer);
  setText(shortfall, answer.incomplete && !isShort(answer) ? "in doubt" : money(answer.shortfall));
  setText(equity, money(answer.equity));
  setText(requirement, money(answer.requirement));
}
