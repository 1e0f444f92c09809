// An account's margin after a price shock, a deposit, a withdrawal or proposed fills.

import { accountPath } from "./api.js";
import { fromTyped, money, negated, toCents } from "./decimal.js";
import { timed } from "./flags.js";
import { describeMoment } from "./moment.js";
import { linesOf, parseMove, parsePrices } from "./shock.js";
import { now } from "./time.js";

/** The instrument's name may hold spaces and digits, so the line is read from its end. */
const FILL = /^(.+?)\s+([+−-]?[\d,.]+)(?:\s*@\s*(\S+))?$/;

export async function askWhatIf(api, account, fields) {
  const askedAt = now();
  const { actual, supposed } = await api.read(`${accountPath(account)}/what-if`, {}, supposition(fields));
  const row = (label, field) => [label, money(actual[field]), money(supposed[field])];
  const shortfall = (margin) => ({
    text: money(margin.shortfall),
    look: toCents(margin.shortfall) > 0n ? "strong bad" : "strong good",
  });
  const rows = [
    row("Equity", "equity"),
    row("Requirement", "requirement"),
    row("Excess", "excess"),
    ["Shortfall", shortfall(actual), shortfall(supposed)],
  ];
  return {
    tables: [{ words: [""], figures: ["Actual", "Supposed"], rows }],
    flags: {
      ...timed(actual, askedAt),
      incomplete: actual.incomplete || supposed.incomplete,
      overridden: actual.overridden || supposed.overridden,
      reasons: [...new Map([...actual.reasons, ...supposed.reasons].map((it) => [it.message, it])).values()],
    },
    ofPresent: true,
    note: `As of ${describeMoment(actual)}.`,
  };
}

function supposition({ move, prices, deposit, withdrawal, fills }) {
  const cash = (what, typed) => (typed.trim() ? [unsigned(what, typed)] : []);
  return {
    stock_move: parseMove(move),
    prices: parsePrices(prices),
    cash: [...cash("The deposit", deposit), ...cash("The withdrawal", withdrawal).map(negated)].map((amount) => ({
      amount,
    })),
    fills: linesOf(fills).map(parseFill),
  };
}

/** A withdrawal of -1,000 could mean either way. */
function unsigned(what, typed) {
  const amount = fromTyped(what, typed, "$");
  if (amount.startsWith("-")) throw new Error(`${what} '${typed}' takes no minus sign`);
  return amount;
}

function parseFill(line) {
  const [, instrument, quantity, price] = FILL.exec(line) ?? [];
  if (!instrument) throw new Error(`'${line}' is not a fill such as ALPHA -500, or ALPHA 500 @ 45.10`);
  return {
    instrument,
    quantity: fromTyped("The quantity", quantity),
    price: price && fromTyped("The price", price, "$"),
  };
}
