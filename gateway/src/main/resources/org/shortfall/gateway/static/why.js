// Why an account's margin moved between two positions.

import { accountPath } from "./api.js";
import { fromTyped, grouped, money, signedMoney } from "./decimal.js";

const CAUSES = { prices: "Prices", terms: "Terms", cash: "Cash", trades: "Trades" };

export async function askWhy(api, account, fields) {
  const from = fromTyped("The position", fields.from);
  const to = fields.to ? fromTyped("The position", fields.to) : (await api.answer(account)).position;
  const movement = await api.read(`${accountPath(account)}/why`, { from, to });
  const level = (label, { equity, requirement }) =>
    [label, money(equity), money(requirement)].map((text) => ({ text, look: "strong" }));
  const change = ([cause, label]) => [
    label,
    signedMoney(movement[cause].equity),
    signedMoney(movement[cause].requirement),
  ];
  return {
    rows: [level("Before", movement.before), ...Object.entries(CAUSES).map(change), level("After", movement.after)],
    note: `From position ${grouped(movement.from.position)} to ${grouped(movement.to.position)}.`,
  };
}
