// What an operator does to end a doubt or an override.

import { price } from "./decimal.js";

const CONFIRM = "Check its holders against a statement, and then: shortfall confirm INSTRUMENT --reason TEXT";
const ENDINGS = {
  suspect_mark:
    "It ends when the price returns.\nIf the move is real: shortfall confirm INSTRUMENT --reason TEXT\n" +
    "If it is not: shortfall override INSTRUMENT PRICE --reason TEXT",
  suspense: "It ends when what the input waits for is defined.",
  suspect_fill:
    "If the price is wrong, have its source correct or bust the fill, or do so yourself:\n" +
    "shortfall load KINDcorrections FILE, or shortfall load KINDbusts FILE",
  rejected_report: "Have its source send the report again, or book it (shortfall load executions).",
  conflict: "Ask its source which copy is right. If it is the second, correct the first.",
  half_loaded: "Finish the account's load or statement. A new account's last file needs --complete.",
  unverified: "Reconcile the account with a statement that has its cash, or load its terms again, as the message says.",
  undated_opening: "Reconcile the account with a statement (shortfall reconcile).",
  unsettled_expiry: "Load the contract's settlement (shortfall load expiries), or correct its expiry or expires_at.",
  awaited_delivery:
    "Load its exercises and assignments. To let the rest lapse: shortfall confirm INSTRUMENT --reason TEXT",
  lagging_option: "It ends with the option's next price, or by: shortfall confirm INSTRUMENT --reason TEXT",
  no_model_price: "Give the option a price above zero, a volatility that gives its price, or a vector.",
  unquoted_option: "Give the option a new price or a vector, or confirm its mark.",
  no_interest_rate: "State the underlying's interest_rate, which may be 0, and its yield.",
  contradicted_rates:
    "State the underlying's interest_rate and yield, correct the option's price or volatility, or supply its vector.",
  unadjusted_option:
    "Load its new terms (shortfall load adjustments). If they stand: shortfall confirm INSTRUMENT --reason TEXT",
  undated_price: "It ends with the next price, or by: shortfall confirm INSTRUMENT --reason TEXT",
  no_purpose:
    "Send the movement again with its purpose (shortfall load cash).\n" +
    "If it paid a dividend, send that much back as an opposite movement, and dismiss this.",
  no_pay_date: "Load the dividend again with its pay_date, and then reconcile the account again.",
  late_split: CONFIRM,
  late_dividend: CONFIRM,
  disputed_action: `Mend what refused the action, and load it again. Otherwise: ${CONFIRM}`,
  unsure_merger: CONFIRM,
  estimated_fraction:
    "Load the last price of the old shares with its time (shortfall load prices), or: shortfall confirm INSTRUMENT --reason TEXT",
  span_missing: "Load a SPAN file that has the contract, or correct its span_series.",
  span_overdue: "Load the clearing house's next SPAN file. On a holiday, load the last one again with --valid-through.",
  span_method: "Check this account against the clearing house's own calculation.",
  undefined_class: "Define the instrument that the class names, or give the stock its own name as its class.",
  late_feed: "It ends when the feed sends prices again.",
  never_priced: "It ends when its feed names the instrument. Check the symbol, and which feed it is defined with.",
  quiet_price: "It ends with the next tick. If the vendor has dropped the symbol, price it by hand or settle it.",
  no_expiry: "State the option's expiry (shortfall load instruments), or settle it if it has ended.",
  opened_premium:
    "If these options are margined like futures, take their premium out of the holders' cash.\n" +
    "Then: shortfall confirm INSTRUMENT --reason TEXT",
  early_action: "Put the clocks right, and wait for the action's time (shortfall actions).",
  future_price: "Load its price again (shortfall load prices).",
  old_price: "Load a price that says how long it is good for: shortfall load prices FILE --good-until TIME",
  shard_silent: "It ends when the shard serves again.",
};

/** A dismissal changes no figure, so it is right only if the account is right as it stands. */
const DISMISS_ONLY_IF = {
  suspect_fill: "Only if the fill is right as it stands",
  suspense: "Only to drop the input for good",
  rejected_report: "Only if there was no such trade, or it has been booked another way",
  conflict: "Once the booked copy is right",
};

export function adviseOnDoubt(doubt) {
  return withNamesLast(advise(doubt));
}

/** A name that starts with a hyphen would be read as an option, unless it comes after `--`. */
function withNamesLast(advice) {
  return advice.replace(
    /(shortfall (?:confirm|override|release|dismiss)) ('-.*?) (--(?:position|reason) .*TEXT)/g,
    "$1 $3 -- $2",
  );
}

function advise({ reason, flag, instrument = "", input = "", account, position }) {
  if (input.startsWith("gap ")) {
    return (
      "Get the session caught up at any node. If it can't resend, load the source's trades (shortfall load executions).\n" +
      `Only once none is missing: shortfall dismiss --gap ${quoted(input.slice("gap ".length))} --reason TEXT`
    );
  }
  const known = ENDINGS[reason]?.replace(/INSTRUMENT|KIND/g, (slot) => {
    if (slot === "INSTRUMENT") return quoted(instrument);
    return input.startsWith("execution ") ? "execution-" : "";
  });
  if (account === undefined) {
    return (
      known ?? (flag === "stale" ? "It ends when the prices are current again." : "See the manual's page on doubts.")
    );
  }
  const when = DISMISS_ONLY_IF[reason] ?? "Only if its figures are right as they stand";
  const command = `shortfall dismiss ${account && `${quoted(account)} `}--position ${position} --reason TEXT`;
  return `${known ?? "Check the account against its source."}\n${when}: ${command}`;
}

export function adviseOnOverride({ instrument, price: mark, market_price: market, operator, reason }) {
  return withNamesLast(
    `${instrument} is overridden at ${price(mark)}, and the market's price is ${price(market)} (${operator}: ${reason}). ` +
      `To end it: shortfall release ${quoted(instrument)} --reason TEXT`,
  );
}

/** The command may be pasted into a shell. */
function quoted(name) {
  return /^[\w.][\w.-]*$/.test(name) ? name : `'${name.replaceAll("'", "'\\''")}'`;
}
