// Calls the routes of ConsoleRoutes.java.

const REQUEST_TIMEOUT_MILLIS = 10_000;

export async function sendRequest(path, method = 'GET') {
  // The page's own URL may hold credentials, which fetch refuses.
  const url = new URL(`console/${path}`, location.origin + location.pathname);
  const response = await fetch(url, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) {
    throw new Error(`HTTP ${response.status}: ${await response.text()}`, { cause: response.status });
  }
  return response.json();
}
