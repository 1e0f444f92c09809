// The accounts that are not in shortfall, but whose excess is a small share of their requirement.

import { accountCell } from "./account-cell.js";
import { grouped, money, parsePercent, parseRows, percentOf } from "./decimal.js";
import { byId, setText } from "./dom.js";
import { ageBadge, gaps, showFlags } from "./flags.js";
import { zonedTime } from "./moment.js";
import { PagedTable } from "./paged-table.js";
import { afterCostlyCall, afterSweep, Poll } from "./poll.js";
import { now } from "./time.js";
import { isShort } from "./watchlist.js";

/** How far the count of accounts in shortfall may move between two calls. */
const SLACK = 200;

export class NearShortfall {
  #api;
  #poll;
  #drawn;
  #table = new PagedTable(byId("near-accounts"));

  constructor(api) {
    this.#api = api;
    // Out of view it gives only a count.
    this.#poll = new Poll(
      (...times) => (byId("near").hidden ? afterSweep : afterCostlyCall)(...times),
      () => this.#read(),
    );
    byId("firm-tabs").addEventListener("input", () => byId("near").hidden || this.#poll.again());
    byId("near").addEventListener("submit", (event) => event.preventDefault());
    byId("near").addEventListener("input", () => {
      this.#poll.value = null;
      this.#poll.again();
    });
  }

  draw({ state }, isOverridden) {
    const { value: near, error } = this.#poll;
    const failed = state === "lost" || Boolean(error);
    const old = near && ageBadge(near);
    setText(byId("near-count"), near && !failed ? countOf(near, old) : "?");
    byId("near-count").title = old || "";
    setText(byId("near-doubts"), near ? describeDoubts(near) : "");
    setText(byId("near-error"), error?.message ?? "");
    setText(byId("near-note"), near ? describe(near) + gaps(near) : "");
    showFlags(byId("near-flags"), {
      stale: near && (old || failed || near.stale),
      incomplete: near?.incomplete,
      overridden: near && isOverridden,
      reasons: near?.reasons,
    });
    byId("near-accounts").classList.toggle("is-stale", failed);
    if (near !== this.#drawn) this.#table.show(near?.accounts.map(row) ?? []);
    this.#drawn = near;
  }

  /** The node lists them after the accounts in shortfall, so the page that is asked for starts just before those end. */
  async #read() {
    const fields = byId("near").elements;
    const within = parsePercent("The share", fields.within.value, 0);
    const rows = parseRows(fields.rows.value);
    const { total: shortCount } = await this.#api.read("v1/shortfalls", { limit: 0 });
    const offset = Math.max(0, shortCount - SLACK);
    const askedAt = now();
    const page = await this.#api.read("v1/shortfalls", { within, offset, limit: 2 * SLACK + rows });
    const near = page.accounts.filter((answer) => !isShort(answer));
    const short = page.accounts.length - near.length;
    if ((short === 0 && offset > 0) || (near.length === 0 && offset + short < page.total)) {
      throw new Error("Many accounts are crossing. Reading again.");
    }
    return { ...page, accounts: near.slice(0, rows), count: page.total - offset - short, askedAt };
  }
}

/** It is in the tab's name, so it must say for itself that it is old or may be too small. */
function countOf(near, old) {
  const more = gaps(near) || near.incomplete || near.doubtful_total > 0;
  return `${old ? "~" : ""}${grouped(near.count)}${more ? "+" : ""}`;
}

function describeDoubts({ doubtful_total: count }) {
  const more = count === 1 ? "1 more account is" : `${grouped(count)} more accounts are`;
  return count > 0 ? `${more} flagged. A doubt can keep an account off this list.` : "";
}

function describe({ accounts, count, time }) {
  const first = accounts.length < count ? `The first ${accounts.length} of ${grouped(count)}, as` : "As";
  return `${count === 0 ? "None, as" : first} of ${zonedTime(time)}.`;
}

function row(answer) {
  const { excess, requirement } = answer;
  return [
    accountCell(answer),
    { text: money(excess), look: "strong" },
    percentOf(excess, requirement),
    money(requirement),
  ];
}
