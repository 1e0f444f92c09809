// Reads a move of the market and particular prices, as they are typed.

import { fromTyped, parsePercent } from "./decimal.js";

/** The instrument's name may hold spaces and digits, so the line is read from its end. */
const PRICE = /^(.+?)(?:\s*[=@]\s*|\s+)([^\s=@]+)$/;

export function linesOf(text) {
  return text
    .split("\n")
    .map((line) => line.trim())
    .filter(Boolean);
}

export function parseMove(percent) {
  return parsePercent("The move", percent.trim() || "0", -100);
}

export function parsePrices(text) {
  return linesOf(text).map((line) => {
    const [, instrument, price] = PRICE.exec(line) ?? [];
    if (!instrument) throw new Error(`'${line}' is not a price such as ALPHA = 45.10`);
    return { instrument, price: fromTyped("The price", price, "$") };
  });
}
