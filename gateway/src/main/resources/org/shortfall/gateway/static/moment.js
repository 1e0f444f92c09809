// Times of the journal, as they are typed and shown: in the browser's own zone.

import { fromTyped, grouped } from "./decimal.js";

const AGO = /^(\d+) ?(?=(.))(?:s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?)(?: ago)?$/i;
const ZONED = /^\d{4}-\d\d-\d\dT.*(Z|[+-]\d\d:\d\d)$/i;
const LOCAL = /^(?:(yesterday|\d{4}-\d\d-\d\d)[ T]+)?(\d\d?):(\d\d)(?::(\d\d)(\.\d{1,3})?)?(?: +(yesterday))?$/i;

/** Gives what the node takes: a position, an age such as 5m, or an RFC 3339 time. */
export function parseMoment(typed) {
  const text = typed.trim();
  if (text.toLowerCase() === "now") return "now";
  if (/^[\d,]+$/.test(text)) return fromTyped("The position", text);
  if (AGO.test(text)) return text.replace(AGO, "$1$2").toLowerCase();
  if (ZONED.test(text)) return text;
  const time = localTime(LOCAL.exec(text));
  if (!time) throw new Error(`'${typed}' is not a time such as 5m, 14:32, yesterday 14:32 or 2027-03-19 14:32`);
  return time.toISOString();
}

/** The end is now unless one is typed. */
export function parseSpan({ from, to }) {
  return { from: parseMoment(from), to: parseMoment(to.trim() || "now") };
}

/** Such as 14:32:05, with its date unless that is today. */
export function clockTime(rfc3339) {
  const time = new Date(rfc3339);
  if (!(time > 0)) return "an unknown time";
  const date = dateOf(time) === dateOf(new Date()) ? "" : `${dateOf(time)} `;
  return date + time.toTimeString().slice(0, 8);
}

export function zonedTime(rfc3339) {
  const parts = new Intl.DateTimeFormat("en-US", { timeZoneName: "short" }).formatToParts(Date.parse(rfc3339) || 0);
  return Date.parse(rfc3339) > 0 ? `${clockTime(rfc3339)} ${parts.at(-1).value}` : clockTime(rfc3339);
}

export function describeMoment({ time, position }) {
  if (position === 0) return "the start of the journal";
  return `${zonedTime(time)} (position ${grouped(position)})`;
}

/** Date rolls 30 February, or an hour that the clocks skip, over to another time, so the result is checked. */
function localTime(match) {
  if (!match) return null;
  const [, dayBefore, hours, minutes, seconds = "00", fraction = "", dayAfter] = match;
  if (dayBefore && dayAfter) return null;
  const day = new Date();
  if (dayBefore || dayAfter) day.setDate(day.getDate() - 1);
  const date = /^\d/.test(dayBefore) ? dayBefore : dateOf(day);
  const time = new Date(`${date}T${hours.padStart(2, "0")}:${minutes}:${seconds}${fraction}`);
  return dateOf(time) === date && time.getHours() === Number(hours) ? time : null;
}

function dateOf(time) {
  return [time.getFullYear(), time.getMonth() + 1, time.getDate()].map((part) => `${part}`.padStart(2, "0")).join("-");
}
