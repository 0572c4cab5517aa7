// Formats numbers and times.

const COUNT_FORMAT = new Intl.NumberFormat("en");
const RATE_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** @param {number} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/** @param {number} rate */
export function formatRate(rate) {
  return rate < 10 ? RATE_FORMAT.format(rate) : formatCount(Math.round(rate));
}

/** @param {number} count @param {string} noun A noun whose plural ends in "s". */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  /** @param {number} unitMs @param {string} unit */
  const convert = (unitMs, unit) => `${Number((durationMs / unitMs).toFixed(1))} ${unit}`;
  if (durationMs < 1000) return convert(1, "ms");
  if (durationMs < 120_000) return convert(1000, "s");
  return durationMs < 3_600_000 ? convert(60_000, "min") : convert(3_600_000, "h");
}

/** @param {number} ageMs */
export function formatAge(ageMs) {
  return `${formatDuration(Math.max(1, Math.round(ageMs / 1000)) * 1000)} ago`;
}

/** Formats a time of day in the browser's time zone. @param {number} unixMs */
export function formatTime(unixMs) {
  return new Date(unixMs).toLocaleTimeString("en-GB");
}

/** Formats a date and a time in the browser's time zone, which it names. @param {number} unixMs */
export function formatDateTime(unixMs) {
  return new Date(unixMs).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
}

const MAX_LISTED_DATE_COUNT = 2;

/** @param {string[]} dates */
export function formatDates(dates) {
  if (dates.length <= MAX_LISTED_DATE_COUNT) return dates.join(", ") || "none";
  return `${dates.length}, from ${dates[0]} to ${dates.at(-1)}`;
}
