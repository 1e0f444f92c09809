// Questions about every account at once: who breaks under a shock, and who holds an instrument.

import { accountCell } from "./account-cell.js";
import { grouped, money, parseRows, signedMoney, sum, toCents } from "./decimal.js";
import { gaps } from "./flags.js";
import { zonedTime } from "./moment.js";
import { parseMove, parsePrices } from "./shock.js";

export async function askStress(api, { move, prices, rows }) {
  const shock = { stock_move: parseMove(move), prices: parsePrices(prices) };
  const [stress, { overrides }] = await Promise.all([
    api.read("v1/stress", { limit: parseRows(rows) }, shock),
    api.read("v1/actions"),
  ]);
  const short = stress.accounts.slice(0, stress.in_shortfall);
  const count = `${grouped(stress.in_shortfall)} of ${grouped(stress.total)} accounts`;
  const row = (answer) => [
    accountCell(answer),
    { text: money(answer.shortfall), look: "strong bad" },
    toCents(answer.actual.shortfall) > 0n ? money(answer.actual.shortfall) : "none",
  ];
  return {
    summary: `${count} would be short, by ${money(stress.total_shortfall)} in all.${gaps(stress)}`,
    tables: [{ words: ["Account"], figures: ["Stressed shortfall", "Shortfall now"], rows: short.map(row) }],
    flags: { ...stress, overridden: overrides.length > 0 },
    ofPresent: true,
    note: describe(stress, short.length, stress.in_shortfall),
  };
}

export async function askExposure(api, { instrument, rows }) {
  const path = `v1/instruments/${encodeURIComponent(instrument.trim())}/exposure`;
  const [exposure, { overrides }] = await Promise.all([
    api.read(path, { limit: parseRows(rows) }),
    api.read("v1/actions"),
  ]);
  const isOverridden =
    overrides.some((each) => each.instrument === exposure.instrument) ||
    exposure.accounts.some((holder) => holder.overridden);
  const holders = exposure.total === 1 ? "1 account holds" : `${grouped(exposure.total)} accounts hold`;
  const side = (label, { quantity, value }) => [label, grouped(quantity), money(value)];
  const row = (holder) => [accountCell(holder), grouped(holder.quantity), money(holder.value), options(holder.options)];
  return {
    summary: `${holders} ${exposure.instrument} or options on it.${gaps(exposure)}`,
    paragraphs:
      exposure.doubtful_total > 0 ? [`A doubt may hide a holding in ${grouped(exposure.doubtful_total)} more.`] : [],
    tables: [
      {
        words: ["The firm"],
        figures: ["Quantity", "Value, USD"],
        rows: [side("Long", exposure.long), side("Short", exposure.short), side("Net", exposure.net)],
      },
      { words: ["Account"], figures: ["Quantity", "Value, USD", "Options' value"], rows: exposure.accounts.map(row) },
      { words: ["May hold it too"], figures: [], rows: exposure.doubtful.map((answer) => [accountCell(answer)]) },
    ],
    flags: { ...exposure, overridden: isOverridden },
    ofPresent: true,
    note: describe(exposure, exposure.accounts.length, exposure.total),
  };
}

function options(held) {
  return {
    text: held.length > 0 ? signedMoney(sum(held.map(({ value }) => value))) : "",
    title: held.map(({ instrument, quantity }) => `${grouped(quantity)} ${instrument}`).join("\n"),
  };
}

function describe({ time }, shown, count) {
  return `${shown < count ? `The first ${shown}, as` : "As"} of ${zonedTime(time)}.`;
}
