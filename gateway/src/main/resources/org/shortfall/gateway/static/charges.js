// An account's charges. Each opens to show its working and its legs, and stays open through updates.

import { grouped, money, price, signedMoney } from "./decimal.js";
import { element, fillHeadings, fillTable, setText } from "./dom.js";

const opened = new Set();

export function drawCharges(table, charges) {
  while (table.tBodies.length > charges.length) table.lastElementChild.remove();
  while (table.tBodies.length < charges.length) table.append(createCharge());
  // A schedule can make several charges on one subject, whose workings change with the prices.
  const counts = new Map();
  charges.forEach((charge, index) => {
    const name = JSON.stringify([charge.subject, charge.rule, charge.legs.map((leg) => leg.instrument).sort()]);
    counts.set(name, (counts.get(name) ?? 0) + 1);
    drawCharge(table.tBodies[index], charge, `${name}${counts.get(name)}`);
  });
}

export function amount(decimal, currency) {
  return {
    text: currency === "USD" ? money(decimal) : `${currency} ${money(decimal)}`,
    title: `Exactly ${price(decimal)} ${currency}`,
  };
}

function createCharge() {
  const opener = element("button", { type: "button", className: "opener" });
  const summary = element(
    "tr",
    {},
    element("td", { className: "name" }),
    element("td", { className: "rule" }, opener, " ", element("span", { className: "note" })),
    element("td", { className: "number" }),
  );
  const legs = element("table", { className: "result" }, element("thead", {}, element("tr")));
  const working = element("td", { colSpan: 3 }, element("p"), legs, element("p", { className: "note" }));
  return element("tbody", {}, summary, element("tr", { className: "working" }, working));
}

function drawCharge(node, charge, key) {
  const [summary, working] = node.rows;
  const [subject, rule, sum] = summary.cells;
  setCell(subject, { text: charge.subject, title: charge.subject });
  setCell(rule.firstChild, { text: charge.rule, title: charge.working });
  setCell(rule.lastChild, scenario(charge.worst_scenario));
  setCell(sum, amount(charge.amount, charge.currency));
  rule.firstChild.onclick = () => {
    if (!opened.delete(key)) opened.add(key);
    drawCharge(node, charge, key);
  };
  rule.firstChild.ariaExpanded = String(opened.has(key));
  working.hidden = !opened.has(key);
  if (opened.has(key)) drawWorking(working.firstChild, charge);
}

function drawWorking(cell, { working, legs, leg_count: count, currency }) {
  const [words, table, more] = cell.children;
  const hasGains = legs.some((leg) => leg.gain);
  const headings = ["Leg", "Quantity", "Mark", hasGains ? "Gain there" : "Value"];
  setText(words, working);
  fillHeadings(
    table,
    headings.map((text, column) => [text, column === 0 ? "prose" : "number"]),
  );
  fillTable(
    table,
    legs.map((leg) => [
      describe(leg),
      grouped(leg.quantity),
      price(leg.mark),
      hasGains ? signedMoney(leg.gain) : amount(leg.value, currency),
    ]),
  );
  table.hidden = legs.length === 0;
  setText(more, legs.length < count ? `The first ${legs.length} of ${grouped(count)} legs` : "");
}

function describe({ instrument, kind, strike, expiry, basis }) {
  const terms = [strike && `${price(strike)} ${kind}`, expiry?.replaceAll("-", "\u2011")].filter(Boolean).join(", ");
  return [instrument, terms, basis].filter(Boolean).join("\n");
}

function setCell(node, { text, title }) {
  setText(node, text);
  node.title = title;
}

/** The point `down5` is five fifths of `move_down`. A futures scan's scenario is in words already. */
function scenario(worst) {
  const [, direction, fifths] = /^(down|up)(\d)$/.exec(worst) ?? [];
  if (!direction) return { text: worst ?? "", title: worst ?? "" };
  return {
    text: `${direction === "down" ? "▼" : "▲"} ${direction} ${fifths}/5`,
    title: `The underlying moves ${direction} by ${fifths}/5 of its move_${direction}`,
  };
}
