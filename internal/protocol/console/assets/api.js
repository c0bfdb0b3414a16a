const MAX_RESPONSE_MEBIBYTES = 8;
const POLL_TIMEOUT_MILLISECONDS = 10000;

// The credentials stay in this page's memory, so that no other page can make the browser send them.
const headers = { "Content-Type": "application/json" };

export function setCredentials(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  headers.Authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

export const hasCredentials = () => "Authorization" in headers;

// Returns the response body. If the node refused the request, the error has the property errorClass.
export async function fetchText(path, options) {
  const response = await fetch(path, { ...options, headers: { ...headers, ...options.headers } });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    text += chunk.value;
    if (text.length > MAX_RESPONSE_MEBIBYTES * 2 ** 20) {
      await reader.cancel();
      throw new Error(`the result exceeds the console's limit of ${MAX_RESPONSE_MEBIBYTES} MiB`);
    }
  }
  if (!response.ok) {
    const { message, class: errorClass } = JSON.parse(text).error_v2;
    throw Object.assign(new Error(message), { errorClass });
  }
  return text;
}

export const fetchDocument = (path) => fetchText(path, { signal: AbortSignal.timeout(POLL_TIMEOUT_MILLISECONDS) }).then(JSON.parse);
