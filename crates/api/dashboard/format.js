// Formatting of values for display. A missing value is shown as a dash.

const MISSING = "–";
const LIST_LENGTH_MAX = 12;
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0, signDisplay: "negative" });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3, signDisplay: "negative" });
const timeFormat = new Intl.DateTimeFormat("en", { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" });
const listFormat = new Intl.ListFormat("en");

export function formatInteger(value) {
  return value == null ? MISSING : integerFormat.format(value);
}

export function formatCompact(value) {
  return value == null ? MISSING : compactFormat.format(value);
}

export function formatPercent(percent) {
  return percent == null ? MISSING : `${formatInteger(percent)}%`;
}

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds == null) return MISSING;
  return milliseconds < 1000 ? `${formatCompact(milliseconds)} ms` : `${formatCompact(milliseconds / 1000)} s`;
}

export function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(value < 10 ? 1 : 0)} ${units[exponent]}`;
}

/** Formats a decimal string of minor units as major units, exactly. */
export function formatMoney(minorUnits, decimals) {
  const format = new Intl.NumberFormat("en", { minimumFractionDigits: decimals });
  return format.format(`${minorUnits}e-${decimals}`);
}

/** A shard's fee is in the first asset, whatever its payers use. */
export function formatShardFee(minorUnits, cluster) {
  return [formatMoney(minorUnits, cluster.currency_decimals), cluster.fee_asset].filter(Boolean).join(" ");
}

/** Takes an account's id, or the name of a system account. */
export function getAssetId(account) {
  if (!/^\d+$/.test(account)) return Number(account.split("@")[1] ?? 0);
  return Math.max(0, Math.floor((Number(account) - 2 ** 52) / 2 ** 44));
}

export function formatTime(unixMs) {
  return timeFormat.format(unixMs);
}

export function formatList(items) {
  const rest = items.length > LIST_LENGTH_MAX ? [`${formatInteger(items.length - LIST_LENGTH_MAX)} more`] : [];
  return listFormat.format([...items.slice(0, LIST_LENGTH_MAX).map(String), ...rest]);
}
