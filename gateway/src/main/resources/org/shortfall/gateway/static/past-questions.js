// Questions about an account's past: what it was, why it moved, and what it traded and was paid.

import { accountPath } from "./api.js";
import { amount } from "./charges.js";
import { grouped, money, negated, price, signedMoney, sum, toCents } from "./decimal.js";
import { clockTime, describeMoment, parseMoment, parseSpan } from "./moment.js";

const CAUSES = { prices: "Prices", terms: "Terms", cash: "Cash", trades: "Trades" };
const FIGURES = { equity: "Equity", requirement: "Requirement", excess: "Excess", shortfall: "Shortfall" };
const MOST_ITEMS = 500;

/** Every answer from the past is marked stale, which here would only be noise. The present one beside it has its own marks. */
export async function askAsOf(api, account, { at }) {
  const then = await api.read(accountPath(account), { at: parseMoment(at) });
  const present = await api.answer(account);
  const rows = Object.entries(FIGURES).map(([field, label]) => [label, money(then[field]), money(present[field])]);
  return {
    tables: [{ words: [""], figures: ["Then", "Now"], rows }],
    flags: {
      stale: present.stale,
      incomplete: then.incomplete || present.incomplete,
      overridden: then.overridden || present.overridden,
      reasons: [...then.reasons.filter(({ flag }) => flag !== "stale"), ...present.reasons],
    },
    ofPresent: true,
    note: `As of ${describeMoment(then)}, beside ${describeMoment(present)}.`,
  };
}

export async function askWhy(api, account, fields) {
  const movement = await api.read(`${accountPath(account)}/why`, parseSpan(fields));
  const figures = ({ equity, requirement }) => [equity, requirement, sum([equity, negated(requirement)])];
  const level = (label, margin) => [label, ...figures(margin).map(money)].map((text) => ({ text, look: "strong" }));
  const change = (label, part) => [label, ...figures(part).map(signedMoney)];
  const labels = movement.overridden ? { ...CAUSES, prices: "Prices and overrides" } : CAUSES;
  const causes = Object.entries(labels).map(([cause, label]) => change(label, movement[cause]));
  const instruments = movement.instruments.map((part) => change(describeInstrument(part), part));
  const table = (heading, rows) => ({ words: [heading], figures: ["Equity", "Requirement", "Excess"], rows });
  const other = figures(movement.other).some((figure) => toCents(figure) !== 0n);
  const marks = movement.overridden_marks?.join(", ") || "a mark";
  return {
    paragraphs: movement.overridden
      ? [`An operator's price stands for ${marks} at the start or the end, so the move is not all the market's.`]
      : [],
    tables: [
      table("By cause", [level("Before", movement.before), ...causes, level("After", movement.after)]),
      table("By instrument", [...instruments, ...(other ? [change("Everything else", movement.other)] : [])]),
    ],
    flags: {
      stale: movement.stale,
      reasons: [...movement.reasons, ...movement.before.reasons, ...movement.after.reasons],
      incomplete: movement.before.incomplete || movement.after.incomplete,
      overridden: movement.overridden,
    },
    note: describeSpan(movement),
  };
}

export async function askActivity(api, account, fields) {
  const activity = await api.read(`${accountPath(account)}/activity`, { ...parseSpan(fields), limit: MOST_ITEMS });
  const { items, total, cash_before: before, cash_after: after } = activity;
  const currencies = Object.keys({ ...before, ...after });
  const balance = (currency) => [currency, money(before[currency] ?? "0"), money(after[currency] ?? "0")];
  const cut =
    items.length < total
      ? `The latest ${items.length} of ${grouped(total)}. For earlier ones, give an earlier To.`
      : "";
  return {
    summary: total === 0 ? "No fill or cash in this time." : cut,
    tables: [
      { words: ["Cash"], figures: ["Before", "After"], rows: currencies.map(balance) },
      { words: ["Time", "What", "Instrument"], figures: ["Quantity", "Price", "Cash"], rows: items.map(activityRow) },
    ],
    flags: { stale: activity.stale, reasons: activity.reasons },
    note: describeSpan(activity),
  };
}

function describeSpan({ from, to }) {
  return `From ${describeMoment(from)} to ${describeMoment(to)}.`;
}

/** An instrument has no mark at the end where it was not held. A class or a group has charges, but is never held. */
function describeInstrument(part) {
  if (!part.mark_before && !part.mark_after) {
    return toCents(part.requirement) === 0n ? part.instrument : `${part.instrument}: charges`;
  }
  const moved = (...ends) => [...new Set(ends)].join("\u00a0→\u00a0");
  const quantities = moved(grouped(part.quantity_before), grouped(part.quantity_after));
  const marks = moved(...[part.mark_before, part.mark_after].filter(Boolean).map(price));
  return `${part.instrument}: ${quantities}${marks && ` at\u00a0${marks}`}`;
}

function activityRow(item) {
  return [
    { text: clockTime(item.time), title: describeMoment(item) },
    item.kind,
    { text: item.instrument ?? "", title: item.book ? `Book ${item.book}` : "" },
    item.quantity ? grouped(item.quantity) : "",
    item.price ? price(item.price) : "",
    amount(item.amount, item.currency),
  ];
}
