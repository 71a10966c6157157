// Formats numbers for display.

const COMPACT_NUMBER = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];

export const formatCount = count => COMPACT_NUMBER.format(count);

export const formatPercent = fraction => `${(100 * fraction).toFixed(fraction > 0 && fraction < 0.1 ? 1 : 0)}%`;

export const formatTime = epochMillis => new Date(epochMillis).toLocaleTimeString('en-GB');

/** Returns the local date and time, as in 2027-01-08 11:28:07. */
export const formatDateTime = epochMillis => new Date(epochMillis).toLocaleString('sv-SE');

export function formatBytes(byteCount) {
  const exponent = Math.max(0, Math.min(Math.floor(Math.log2(byteCount) / 10), BYTE_UNITS.length - 1));
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(millis) {
  if (millis < 1000) {
    return `${Number(millis.toPrecision(3))} ms`;
  }
  return millis < 120_000 ? `${Number((millis / 1000).toFixed(1))} s` : `${Math.floor(millis / 60_000)} min`;
}
