// The open doubts, the largest first. Each row opens its doubt in the tab beside the list.

import { grouped, money } from "./decimal.js";
import { byId, element, setText } from "./dom.js";
import { askDoubt, isPartial, keyOf, readDoubts } from "./doubt-question.js";
import { ageBadge, showFlags } from "./flags.js";
import { PagedTable } from "./paged-table.js";
import { afterCostlyCall, afterSweep, Poll } from "./poll.js";
import { Question } from "./question.js";
import { now } from "./time.js";

const MOST_HOLDERS = 3;
const FIRST_LIMIT = 50;
const MOST_DOUBTS = 100_000;
/** Sizing a large book takes seconds, and the node finishes a call that was given up, so asking again would only pile them up. */
const PATIENCE_MS = 60_000;

export class DoubtsPanel {
  #poll;
  #limit = FIRST_LIMIT;
  #table = new PagedTable(byId("doubts"));
  #drawn;

  constructor(api) {
    const question = new Question(byId("doubt"), api, (asker, fields) => askDoubt(asker, fields, this.#limit));
    this.#poll = new Poll(afterSweep, async () => {
      const askedAt = now();
      return { ...(await readDoubts(api.until(AbortSignal.timeout(PATIENCE_MS)), this.#limit, MOST_HOLDERS)), askedAt };
    });
    new Poll(afterCostlyCall, () => question.refresh());
    byId("more-doubts").addEventListener("click", () => {
      this.#limit = Math.min(MOST_DOUBTS, 10 * this.#limit);
      this.#poll.again();
    });
    byId("doubts").addEventListener("click", ({ target }) => {
      const button = target.closest("tbody tr")?.querySelector("button");
      if (!button) return;
      byId("doubt").elements.key.value = button.dataset.key;
      byId("firm-tabs").elements.tab.value = "doubt";
      byId("firm-tabs").dispatchEvent(new Event("input"));
      byId("doubt").querySelector("button").focus();
    });
    byId("firm-tabs").addEventListener("input", () => byId("doubt").hidden || byId("doubt").requestSubmit());
  }

  /** Such as "3 doubts", and empty if there are none. The top bar and the panel both show it. */
  get count() {
    const total = this.#poll.value?.total ?? 0;
    return total === 0 ? "" : `${grouped(total)} ${total === 1 ? "doubt" : "doubts"}`;
  }

  draw(connected) {
    const stale = !connected || Boolean(this.#poll.error);
    const list = this.#poll.value;
    const doubts = list?.doubts ?? [];
    const old = list && ageBadge(list);
    showFlags(byId("doubts-flags"), { stale: stale || old || list?.stale, incomplete: this.count });
    if (list !== this.#drawn)
      this.#table.show(doubts.map((doubt) => doubtRow(doubt, isPartial(doubt, list) ? "≥\u00a0" : "")));
    this.#drawn = list;
    byId("more-doubts").hidden = !(list?.total > doubts.length) || this.#limit === MOST_DOUBTS;
    byId("doubts").hidden = doubts.length === 0;
    byId("doubts").classList.toggle("is-stale", stale);
    byId("doubts-empty").hidden = stale || Boolean(old) || doubts.length > 0 || !list;
  }
}

function doubtRow(doubt, atLeast) {
  const { holders, holder_count: count, at_stake: atStake } = doubt;
  const why = (cell) => {
    if (!cell.firstChild) cell.append(element("button", { type: "button", className: "link" }));
    setText(cell.firstChild, doubt.message);
    cell.title = doubt.message;
    cell.firstChild.dataset.key = keyOf(doubt);
  };
  return [
    {
      text: count > 1 || (atLeast && count > 0) ? atLeast + grouped(count) : (holders[0] ?? ""),
      title: holders.join("\n"),
    },
    why,
    { text: atStake ? atLeast + money(atStake) : "", look: "strong" },
  ];
}
