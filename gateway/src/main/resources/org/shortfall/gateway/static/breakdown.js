// What an account's answer is made of: charges, positions, cash and books, a page at a time and all at one position.

import { amount, drawCharges } from "./charges.js";
import { grouped, price } from "./decimal.js";
import { byId, fillTable, setText } from "./dom.js";
import { asShown, showFlags } from "./flags.js";
import { afterCostlyCall, Poll } from "./poll.js";
import { secondsSince } from "./time.js";

const PAGE = 100;
/** An arrow key held down passes many accounts, and a breakdown can be costly. */
const SETTLE_MS = 120;
const NOTHING = { charges: [], positions: [], books: [], cash: {} };
const COUNTS = { charges: "charge_count", positions: "position_count", books: "book_count" };

export class Breakdown {
  #api;
  #fields = byId("pager").elements;
  #account = null;
  #poll = null;
  #settling;
  #drawn = null;

  constructor(api) {
    this.#api = api;
    this.#fields.matching.addEventListener("input", () => this.#turnTo(0));
    byId("pager").addEventListener("input", () => this.#read());
    byId("pager").addEventListener("submit", (event) => event.preventDefault());
    byId("earlier").addEventListener("click", () => this.#turnTo(this.#offset - PAGE));
    byId("later").addEventListener("click", () => this.#turnTo(this.#offset + PAGE));
  }

  open(account) {
    this.#account = account;
    this.#fields.matching.value = "";
    this.#turnTo(0);
  }

  get detail() {
    return this.#poll?.value;
  }

  firstPage() {
    if (this.#offset > 0) this.#turnTo(0);
  }

  /** A large account's breakdown is often some seconds old. It says so, but is hatched only if the account is stale too. */
  draw(tab, accountIsStale) {
    const [detail, error] = [this.#poll?.value, this.#poll?.error];
    const stale = detail && asShown(detail, !accountIsStale).stale;
    const hatched = Boolean(stale && (accountIsStale || error));
    const count = detail?.[COUNTS[tab]] ?? 0;
    const tag = detail ? `${this.#describePage(count)} · ${detail.method}` : "Loading…";
    byId("breakdown").classList.toggle("is-stale", hatched);
    showFlags(byId("breakdown-flags"), {
      stale: hatched || (stale && `Stale: read ${secondsSince(detail.askedAt)} ago`),
    });
    setText(byId("breakdown-tag"), error?.message ?? tag);
    byId("breakdown-tag").title = detail ? `At position ${grouped(detail.position)}` : "";
    byId("earlier").disabled = this.#offset === 0;
    byId("later").disabled = this.#offset + PAGE >= count;
    if (detail !== this.#drawn) drawTables(detail ?? NOTHING);
    this.#drawn = detail;
  }

  get #offset() {
    return Number(this.#fields.offset.value);
  }

  #describePage(count) {
    const last = Math.min(count, this.#offset + PAGE);
    return last > this.#offset ? `${grouped(this.#offset + 1)}–${grouped(last)} of ${grouped(count)}` : "None";
  }

  #turnTo(offset) {
    this.#fields.offset.value = Math.max(0, offset);
    byId("breakdown").scrollTop = 0;
    this.#read();
  }

  /** The node works a breakdown out from scratch, so a large account's is asked for less often. */
  #read() {
    this.#poll?.stop();
    this.#poll = null;
    clearTimeout(this.#settling);
    if (this.#account === null) return;
    const page = { matching: this.#fields.matching.value, offset: this.#offset, limit: PAGE };
    this.#settling = setTimeout(() => {
      this.#poll = new Poll(afterCostlyCall, () => this.#api.answer(this.#account, "/detail", page));
    }, SETTLE_MS);
  }
}

function drawTables({ charges, positions, books, cash }) {
  drawCharges(byId("charges"), charges);
  fillTable(byId("positions"), positions.map(positionRow));
  fillTable(byId("books"), [
    ...Object.entries(cash).map(([currency, value]) => [`Cash, ${currency}`, "", amount(value, currency)]),
    ...books.map(({ book, positions: count, value }) => [
      book ? `Book ${book}` : "No book",
      grouped(count),
      amount(value, "USD"),
    ]),
  ]);
}

function positionRow({ instrument, book, quantity, mark, value, currency }) {
  return [instrument, book, grouped(quantity), price(mark), amount(value, currency)];
}
