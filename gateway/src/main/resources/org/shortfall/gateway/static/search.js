// The search box. It filters the list, and finds any other account by part of its name.

import { grouped } from "./decimal.js";
import { byId, element, fill, setText } from "./dom.js";
import { gaps } from "./flags.js";

const MOST_OFFERED = 8;
const PAUSE_IN_TYPING_MS = 150;

export class Search {
  #api;
  #box = byId("search").elements.account;
  #typing;

  /** `listed` gives the names in the filtered list, in its order. */
  constructor(api, selection, listed) {
    this.#api = api;
    byId("search").addEventListener("input", () => {
      clearTimeout(this.#typing);
      drawFound(null);
      this.#typing = setTimeout(() => this.#offer(this.text), PAUSE_IN_TYPING_MS);
    });
    byId("search").addEventListener("submit", async (event) => {
      event.preventDefault();
      const text = this.text;
      const account = text ? choose(text, await this.#find(text), listed()) : listed()[0];
      if (account && text === this.text) selection.open(account);
    });
    byId("found-names").addEventListener("click", ({ target }) => {
      if (target.matches("button")) selection.open(target.textContent);
    });
  }

  get text() {
    return this.#box.value.trim();
  }

  focus() {
    this.#box.focus();
    this.#box.select();
  }

  clear() {
    this.#box.value = "";
    byId("search").dispatchEvent(new Event("input"));
  }

  async #offer(text) {
    const found = text && (await this.#find(text));
    if (text === this.text) drawFound(found);
  }

  #find(text) {
    const found = this.#api.read("v1/accounts", { matching: text, limit: MOST_OFFERED });
    return found.catch((error) => ({ names: null, problem: error.message }));
  }
}

/** If the search failed or lacks a shard, a longer name may not be the one that was meant, so the text is taken as it is. */
function choose(text, found, listed) {
  const names = [...(found.names ?? []), ...listed];
  const named = names.includes(text) ? text : names.find((name) => name.toLowerCase() === text.toLowerCase());
  const isWhole = found.names && !gaps(found);
  return named ?? ((isWhole && (listed[0] ?? found.names[0])) || text);
}

function drawFound(found) {
  const names = found?.names ?? [];
  const create = () => element("button", { type: "button", className: "name" });
  byId("found").hidden = !found;
  fill(byId("found-names"), names, create, setText);
  if (found) setText(byId("found-count"), describe(found));
}

function describe(found) {
  const { names, total, problem } = found;
  if (!names) return `Could not search all accounts: ${problem}.`;
  if (gaps(found)) return `${gaps(found)} ${total === 0 ? "No other account matches." : "Of the others:"}`;
  if (total === 0) return "No account's name has this in it.";
  return total > names.length ? `Of all accounts, ${names.length} of ${grouped(total)}:` : "Of all accounts:";
}
