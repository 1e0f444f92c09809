// When an answer is stale, incomplete or overridden, and the badges that say so.

import { element, fill, setText } from "./dom.js";
import { msSince, secondsSince } from "./time.js";

export const FRESH_MS = 250;

/** Figures are read once a second, so one this old has missed two turns. */
const LONGEST_SHOWN_MS = 3000;

const MEANINGS = {
  stale: "This may be out of date. Don't act on it.",
  incomplete: "The figures are in doubt. Don't act on them.",
  overridden: "An operator's price stands in for a mark.",
};

/** Notes when an answer was asked for, and counts the call's time toward the age of its prices. */
export function timed(answer, askedAt) {
  const ageMs = answer.price_age_ms + msSince(askedAt);
  return { ...answer, askedAt, price_age_ms: ageMs, stale: answer.stale || ageMs > FRESH_MS };
}

export function isOutdated(askedAt) {
  return msSince(askedAt) > LONGEST_SHOWN_MS;
}

/** The words of a badge for a result that is shown between its reads, or false while it is recent. */
export function ageBadge({ askedAt }) {
  return isOutdated(askedAt) && `Stale: read ${secondsSince(askedAt)} ago`;
}

/** For a figure that stays on screen, and so goes stale unless it is read again. */
export function asShown(answer, connected) {
  const shownMs = msSince(answer.askedAt);
  const outdated = !connected || isOutdated(answer.askedAt);
  return outdated ? { ...answer, stale: true, price_age_ms: answer.price_age_ms + shownMs } : answer;
}

/** A sentence, with a space before it, for each shard that a reply lacks, or has only as it last was. */
export function gaps({ partial_shards: partial = [], tags = [], reasons = [] }) {
  const why = (shard) =>
    reasons.some(({ reason, message }) => reason === "shard_full" && message.endsWith(`(shard ${shard})`))
      ? "has no room, and is refusing fills"
      : "is out of touch with its leader, so its figures are as they last were";
  const describe = (shard) =>
    tags.some((tag) => tag.shard === shard)
      ? `shard ${shard} ${why(shard)}`
      : `every account of shard ${shard} is left out`;
  return partial.map((shard) => ` Partial: ${describe(shard)}.`).join("");
}

/** Shows a badge for each flag that is set. A flag that is a string gives its badge's words. */
export function showFlags(parent, flags) {
  const kinds = Object.keys(MEANINGS).filter((kind) => flags[kind]);
  const update = (badge, kind) => {
    badge.className = `flag ${kind}`;
    const reasons = (flags.reasons ?? []).filter(({ flag }) => flag === kind);
    badge.title = [MEANINGS[kind], ...new Set(reasons.map(({ message }) => message))].join("\n");
    setText(badge, flags[kind] === true ? kind : flags[kind]);
  };
  fill(parent, kinds, () => element("span"), update);
}
