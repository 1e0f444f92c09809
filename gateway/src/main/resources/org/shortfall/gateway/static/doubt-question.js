// One doubt: its size, how to end it, and its accounts.

import { accountCell } from "./account-cell.js";
import { grouped, money, parseRows, price } from "./decimal.js";
import { zonedTime } from "./moment.js";

const MOST_DOUBTS = 50;
const CONFIRM = "Check its holders against a statement, and then: shortfall confirm INSTRUMENT --reason TEXT";
const ENDINGS = {
  suspect_mark:
    "It ends when the price returns.\nIf the move is real: shortfall confirm INSTRUMENT --reason TEXT\n" +
    "If it is not: shortfall override INSTRUMENT PRICE --reason TEXT",
  suspense: "It ends when what the input waits for is defined.",
  unsettled_expiry: "Load the contract's settlement (shortfall load expiries), or correct its expiry date.",
  awaited_delivery:
    "Load its exercises and assignments. To let the rest lapse: shortfall confirm INSTRUMENT --reason TEXT",
  no_model_price: "Give the option a price above zero, a volatility or a vector.",
  unadjusted_option:
    "Load its new terms (shortfall load adjustments). If they stand: shortfall confirm INSTRUMENT --reason TEXT",
  undated_price: "It ends with the next price, or by: shortfall confirm INSTRUMENT --reason TEXT",
  late_split: CONFIRM,
  late_dividend: CONFIRM,
  late_feed: "It ends when the feed sends prices again.",
  never_priced: "It ends when its feed names the instrument. Check the symbol, and which feed it is defined with.",
  old_price: "Load a later price (shortfall load prices).",
  shard_silent: "It ends when the shard serves again.",
};

export function readDoubts(api, holders) {
  return api.read("v1/doubts", { limit: MOST_DOUBTS, holders });
}

/** A doubt on an instrument stays the same one while its price, and so its message, changes. */
export function keyOf({ reason, instrument, feed, input, account, position }) {
  return JSON.stringify([reason, instrument, feed, input, account, account === undefined ? 0 : position]);
}

/** Until one is chosen, it shows the largest. */
export async function askDoubt(api, { key, rows }) {
  const { doubts, tags } = await readDoubts(api, parseRows(rows));
  const doubt = key ? doubts.find((each) => keyOf(each) === key) : doubts[0];
  if (!doubt)
    return { summary: key ? `That doubt has ended, or is not among the ${MOST_DOUBTS} largest.` : "No doubt is open." };
  const { holders, holder_count: count, short_if_trusted: short = [], short_if_trusted_count: shortCount } = doubt;
  const cell = (account) => accountCell({ account, reasons: [] });
  const some = (shown, all) => (shown.length < all ? `the first ${shown.length} of ${grouped(all)}` : grouped(all));
  return {
    summary: `${doubt.message}.`,
    note: `As of ${zonedTime(tags[0].time)}.`,
    paragraphs: [
      ...(doubt.trusted_price
        ? [`${money(doubt.at_stake)} USD is at stake. The trusted price is ${price(doubt.trusted_price)}.`]
        : []),
      ending(doubt),
    ],
    tables: [
      {
        words: [`Short at the trusted prices: ${some(short, shortCount)}`],
        figures: ["By, USD"],
        rows: short.map(({ account, shortfall }) => [cell(account), { text: money(shortfall), look: "strong bad" }]),
      },
      { words: [`Flagged: ${some(holders, count)}`], figures: [], rows: holders.map((account) => [cell(account)]) },
    ],
  };
}

function ending({ reason, flag, instrument = "", account, position }) {
  const known = ENDINGS[reason]?.replaceAll("INSTRUMENT", () => quoted(instrument));
  if (account === undefined) {
    return (
      known ?? (flag === "stale" ? "It ends when the prices are current again." : "See the manual's page on doubts.")
    );
  }
  const command = `shortfall dismiss ${account && `${quoted(account)} `}--position ${position} --reason TEXT`;
  return `${known ?? "Check the account against its source."}\nTo end it by hand: ${command}`;
}

/** The command may be pasted into a shell. */
function quoted(name) {
  return /^[\w.-]+$/.test(name) ? name : `'${name.replaceAll("'", "'\\''")}'`;
}
