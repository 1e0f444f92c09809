// Inputs that are saved, but wait for a name to be defined.

import { byId, fillTable } from "./dom.js";
import { showFlags } from "./flags.js";
import { every, Poll } from "./poll.js";

const REREAD_MS = 2000;
const OLDEST = 50;

export class SuspensePanel {
  #suspense;

  constructor(api) {
    this.#suspense = new Poll(every(REREAD_MS), () => api.read("v1/suspense", { limit: OLDEST }));
  }

  /** Such as "3" or "50+"; empty if nothing waits. */
  get count() {
    const { length } = this.#items;
    return length === 0 ? "" : `${length}${length >= OLDEST ? "+" : ""}`;
  }

  get #items() {
    return this.#suspense.value?.items ?? [];
  }

  /** The reply has no age of its own, and a site that is cut off still gives one, so it is as fresh as the page. */
  draw(live) {
    const stale = !live || Boolean(this.#suspense.error);
    showFlags(byId("suspense-flags"), { stale, incomplete: this.count && `${this.count} waiting` });
    fillTable(byId("suspense"), this.#items.map(itemRow));
    byId("suspense").hidden = !this.count;
    byId("suspense").classList.toggle("is-stale", stale);
    byId("suspense-empty").hidden = stale || !this.#suspense.value || Boolean(this.count);
  }
}

function itemRow({ shard, position, waits_for: waitsFor, type, input }) {
  const summary = [type.replaceAll("_", " "), input.quantity ?? input.amount, input.instrument ?? input.currency];
  const title = `Shard ${shard}, position ${position}\n${JSON.stringify(input, null, 2)}`;
  return [input.account ?? "", waitsFor, { text: summary.join(" "), title }];
}
