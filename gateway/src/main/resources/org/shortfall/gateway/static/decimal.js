// Decimals stay strings or BigInts: a float would lose cents on a large account.

const DECIMAL = /^([+-]?)(\d*)(?:\.(\d*))?$/;
const TYPED = /^[+-]?((\d+|[1-9]\d{0,2}(,\d{3})+)(\.\d*)?|\.\d+)$/;
const MOST_ROWS = 50_000;

/** Rounded away from zero, as the commands print money and as a requirement is rounded. */
export function toCents(decimal) {
  const [, sign, whole, fraction = ""] = DECIMAL.exec(decimal);
  const cents = BigInt(whole + fraction.padEnd(2, "0").slice(0, 2)) + (/[1-9]/.test(fraction.slice(2)) ? 1n : 0n);
  return sign === "-" ? -cents : cents;
}

export function money(decimal) {
  const cents = toCents(decimal);
  const digits = String(cents < 0n ? -cents : cents).padStart(3, "0");
  return grouped(`${cents < 0n ? "-" : ""}${digits.slice(0, -2)}.${digits.slice(-2)}`);
}

export function signedMoney(decimal) {
  return (toCents(decimal) > 0n ? "+" : "") + money(decimal);
}

/** Every digit that matters, and at least two decimals. */
export function price(decimal) {
  const [whole, fraction = ""] = decimal.split(".");
  return grouped(`${whole}.${fraction.replace(/0+$/, "").padEnd(2, "0")}`);
}

export function grouped(decimal) {
  return String(decimal)
    .replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","))
    .replace("-", "−");
}

/**
 * Takes a number as people write one, with its `unit` or without: -10%, .5 or $1,000. Another unit, or a decimal comma
 * as in 1,5, is refused rather than guessed at.
 */
export function fromTyped(what, typed, unit = "") {
  const unitAt = { "%": /\s*%$/, $: /(?<=^[+-]?)\$\s*/ }[unit] ?? "";
  const text = typed.trim().replace("−", "-").replace(unitAt, "");
  if (!TYPED.test(text)) throw new Error(`${what} '${typed}' is not a number such as -1,234.5`);
  return text.replace(/[+,]|\.$/g, "").replace(/^(-?)\./, (_, sign) => `${sign}0.`);
}

export function parseRows(typed) {
  const rows = Number(fromTyped("The number of rows", typed));
  if (!Number.isInteger(rows) || rows < 1 || rows > MOST_ROWS)
    throw new Error(`Ask for 1 to ${grouped(MOST_ROWS)} rows`);
  return rows;
}

export function sum(decimals) {
  const parts = decimals.map((decimal) => DECIMAL.exec(decimal));
  const scale = Math.max(0, ...parts.map(([, , , fraction = ""]) => fraction.length));
  const units = ([, sign, whole, fraction = ""]) => BigInt(sign + whole + fraction.padEnd(scale, "0"));
  const total = parts.reduce((sofar, part) => sofar + units(part), 0n);
  const digits = String(total < 0n ? -total : total).padStart(scale + 1, "0");
  const point = digits.length - scale;
  return `${total < 0n ? "-" : ""}${digits.slice(0, point)}.${digits.slice(point)}`;
}

export function percentOf(part, whole) {
  return Number(whole) > 0 ? `${((100 * Number(part)) / Number(whole)).toFixed(2)}%` : "";
}

export function negated(decimal) {
  return decimal.startsWith("-") ? decimal.slice(1) : `-${decimal}`;
}

/** Gives a share. The node would refuse one out of range too, but as a share and by its name in the API. */
export function parsePercent(what, typed, least) {
  const decimal = fromTyped(what, typed, "%");
  if (Number(decimal) < least || Number(decimal) > 1000 || /\.\d{5}/.test(decimal)) {
    throw new Error(`${what} must be from ${grouped(least)}% to 1,000%, with at most four decimals`);
  }
  const [, sign, whole, fraction = ""] = DECIMAL.exec(decimal);
  const digits = whole.padStart(3, "0");
  return `${sign}${digits.slice(0, -2)}.${digits.slice(-2)}${fraction}`;
}
