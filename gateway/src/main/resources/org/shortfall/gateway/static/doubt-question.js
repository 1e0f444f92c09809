// One doubt: its size, how to end it, and its accounts.

import { accountCell } from "./account-cell.js";
import { adviseOnDoubt } from "./advice.js";
import { grouped, money, parseRows, price } from "./decimal.js";
import { gaps } from "./flags.js";
import { zonedTime } from "./moment.js";

export function readDoubts(api, limit, holders) {
  return api.read("v1/doubts", { limit, holders });
}

/** A doubt on an instrument stays the same one while its price, and so its message, changes. */
export function keyOf({ reason, instrument, feed, input, account, position }) {
  return JSON.stringify([reason, instrument, feed, input, account, account === undefined ? 0 : position]);
}

/** A doubt on an instrument or a feed is added up over the shards. One on an account is whole. */
export function isPartial(doubt, list) {
  return doubt.account === undefined && gaps(list) !== "";
}

/** It looks among the `limit` largest. Until one is chosen, it shows the first. */
export async function askDoubt(api, { key, rows }, limit) {
  const list = await readDoubts(api, limit, parseRows(rows));
  const { doubts, tags } = list;
  const doubt = key ? doubts.find((each) => keyOf(each) === key) : doubts[0];
  const flags = { stale: list.stale, reasons: list.reasons };
  if (!doubt) return { summary: describeAbsence(key, list, limit) + gaps(list), flags, ofPresent: true };
  const partial = isPartial(doubt, list) && doubt.reason !== "shard_silent";
  const { holders, holder_count: count, short_if_trusted: short = [], short_if_trusted_count: shortCount } = doubt;
  const cell = (account) => accountCell({ account, reasons: [] });
  const some = (shown, all) =>
    `${shown.length < all ? `the first ${shown.length} of ` : ""}${partial ? "at least " : ""}${grouped(all)}`;
  return {
    summary: `${doubt.message}.${partial ? gaps(list) : ""}`,
    flags,
    ofPresent: true,
    content: JSON.stringify([doubt, gaps(list)]),
    note: `As of ${zonedTime(tags[0].time)}.`,
    paragraphs: [
      ...(doubt.trusted_price
        ? [
            `${partial ? "At least " : ""}${money(doubt.at_stake)} USD is at stake. The trusted price is ${price(doubt.trusted_price)}.`,
          ]
        : []),
      adviseOnDoubt(doubt),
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

/** Only a list that has the present doubts of every shard can show that one has ended. */
function describeAbsence(key, list, limit) {
  if (gaps(list) !== "") return key ? "That doubt may still be open." : "A doubt may be open.";
  if (!key) return "No doubt is open.";
  return list.total > list.doubts.length
    ? `That doubt has ended, or is not among the ${limit} largest.`
    : "That doubt has ended.";
}
