import assert from "node:assert/strict";

async function checkFocusAndSelectionSurviveRefresh(page) {
  const row = page.locator("#members tr").first();
  await row.getByRole("link").focus();
  await row.locator("code[title]").evaluate((code) => getSelection().selectAllChildren(code));
  await page.route("**/status", async (route) => {
    const status = await (await route.fetch()).json();
    status.members[0].applied_index = 987654;
    await route.fulfill({ json: status });
  });
  await row.getByText("987,654").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  assert.match(await page.evaluate(() => `${document.activeElement.tagName} ${getSelection()}`), /^A [0-9a-f]{12}$/);
}

async function checkNarrowScreen(page) {
  await page.setViewportSize({ width: 320, height: 640 });
  assert.ok((await page.locator("#timeline li div", { has: page.locator("code:not(:empty)") }).first().boundingBox()).width > 100);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
  await page.locator("#members a").last().focus();
  await page.keyboard.press("Tab");
  assert.equal(await page.locator("#members").evaluate((body) => body.closest(".scroll").scrollLeft), 0);
}

// Runs in the page. Returns WCAG's contrast ratio for a badge of each color.
function measureBadgeContrasts() {
  const canvas = new OffscreenCanvas(1, 1).getContext("2d");
  const paintAndMeasure = (color) => {
    canvas.fillStyle = color;
    canvas.fillRect(0, 0, 1, 1);
    const [red, green, blue] = Array.from(canvas.getImageData(0, 0, 1, 1).data, (byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4);
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  };
  const card = document.querySelector("main .card");
  return ["green", "amber", "red", "blue", "muted"].map((color) => {
    const badge = card.appendChild(Object.assign(document.createElement("span"), { className: `badge ${color}` }));
    const style = getComputedStyle(badge);
    const [, background, text] = [getComputedStyle(card).backgroundColor, style.backgroundColor, style.color].map(paintAndMeasure);
    badge.remove();
    return Math.max(background / text, text / background);
  });
}

async function checkContrast(page) {
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    const ratios = await page.evaluate(measureBadgeContrasts);
    assert.ok(Math.min(...ratios) >= 4.5, `contrast ratios of the ${colorScheme} scheme: ${ratios}`);
  }
}

export const ACCESSIBILITY_CHECKS = [checkFocusAndSelectionSurviveRefresh, checkNarrowScreen, checkContrast];
