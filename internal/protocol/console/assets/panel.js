import { fetchDocument } from "./api.js";
import { getElement, updateChildren } from "./dom.js";

const SLOW_RESPONSE_MILLISECONDS = 3000;

// Renders the document at path in the panel around the element id. render may return a note for the
// panel's heading. A panel whose refresh fails or is slow is dimmed. Returns the error, if any.
export async function refreshPanel(id, path, render) {
  const panel = getElement(id).closest("section");
  const setState = (isStale, note) => {
    panel.classList.toggle("stale", isStale);
    updateChildren(panel.querySelector(".note"), note);
  };
  const timer = setTimeout(setState, SLOW_RESPONSE_MILLISECONDS, true, "out of date: waiting for the node");
  try {
    setState(false, (await render(await fetchDocument(path))) ?? "");
  } catch (error) {
    setState(true, `${error.errorClass === "forbidden" ? "not shown" : "out of date"}: ${error.message}`);
    return error;
  } finally {
    clearTimeout(timer);
  }
}
