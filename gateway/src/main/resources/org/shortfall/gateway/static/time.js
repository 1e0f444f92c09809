// Moments and durations.

const UNKNOWN_AGE_MS = 2147483647;

export function now() {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

/** The monotonic clock can stop while a laptop sleeps, and the wall clock can be set back, so take the larger. */
export function msSince(moment) {
  return moment ? Math.max(performance.now() - moment.monotonicMs, Date.now() - moment.wallMs) : Infinity;
}

/** Such as "3 s": no finer, so that it can be read as it counts. */
export function secondsSince(moment) {
  return duration(Math.max(1000, msSince(moment)));
}

export function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

export function duration(ms) {
  if (ms >= UNKNOWN_AGE_MS) return "unknown";
  if (ms < 1000) return `${Math.ceil(ms)} ms`;
  if (ms < 120_000) return `${Math.floor(ms / 1000)} s`;
  return ms < 7_200_000 ? `${Math.floor(ms / 60_000)} min` : `${Math.floor(ms / 3_600_000)} h`;
}
