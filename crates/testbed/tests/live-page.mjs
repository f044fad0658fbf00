// Drives the live page in Chromium. `.ci/steps/live-page` runs it beside the scenarios `fenced` and `alone`.
// Usage: node live-page.mjs SCREENSHOT
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { get } from "node:http";
import { chromium } from "playwright-core";

const run = (...words) => execFileSync(process.env.QUIET_MESH, words, { encoding: "utf8" });
const fault = (...words) => run("fault", "fenced-out", ...words);
const writeRows = (path, rows) => writeFileSync(path, rows.join("\n"));

function launch(name, ...options) {
  const words = ["cluster", name, "--out", `${name}-out`, "--seed", "1", "--keep-running", "--pace", "3", ...options];
  const child = spawn(process.env.QUIET_MESH, words, { stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => child.kill("SIGINT"));
  let said = "";
  child.stdout.on("data", (text) => (said += text));
  const says = async (pattern) => {
    while (!pattern.test(said)) await once(child.stdout, "data", { signal: AbortSignal.timeout(300_000) });
    return said.match(pattern)[0];
  };
  return { says, stop: () => child.kill("SIGINT") && once(child, "exit") };
}

// Before run N, rover 0 drives to rover 100 + N, so the map tells which run it is of.
const [header, ...rows] = readFileSync("fenced/stations.csv", "utf8").trim().split("\n");
const column = (name) => rows.map((row) => row.split(",")[header.split(",").indexOf(name)]);
const [xs, ys, roles] = ["x_m", "y_m", "role"].map(column);
const rovers = roles.filter((it) => it === "rover").length;
writeRows("fenced/stations.csv", [`${header},name`, ...rows.map((row, id) => `${row},${id ? "" : "<img src=x>"}`)]);
writeRows("fenced/moves.csv", ["run,station,x_m,y_m", ...xs.slice(100, 200).map((x, at) => `${at},0,${x},${ys[100 + at]}`)]);

const cluster = launch("fenced", "--live");
const url = await cluster.says(/http:\S+\/(?=\n)/);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
page.setDefaultTimeout(60_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (line) => line.type() === "error" && !line.text().includes("net::ERR") && problems.push(line.text()));
page.on("request", (it) => it.url().startsWith(url) || problems.push(`it fetched ${it.url()}`));
const station = (id, state) => page.locator(`[data-station="${id}"]${state ? `[data-state="${state}"]` : ""}`);
const legend = (text) => page.locator("#legend").getByText(text, { exact: true });

await page.goto(url);
await page.getByRole("cell", { name: `count ${rovers},` }).first().waitFor();
assert.equal(await page.locator("circle.station").count(), rows.length);
assert.match(await station(0).textContent(), /<img src=x>/, "a name stays text");
await page.getByRole("heading", { name: /run \d+, (entries|gather|spread)/ }).waitFor();

// Base camp is told of each kind of trouble.
const relays = [...roles.keys()].filter((id) => roles[id] === "relay");
const distance = (a, b) => Math.hypot(xs[a] - xs[b], ys[a] - ys[b]);
const nearest = (to, among) => among.toSorted((a, b) => distance(a, to) - distance(b, to));
const listeners = relays.filter((id) => rows[id].includes("listener"));
const lost = nearest(50, listeners).slice(0, 4);
fault("crash", `1,4-10,${lost}`);
fault("pause", "2");
fault("cut", "3");
await station(1, "down").waitFor();
await station(2, "paused").waitFor();
await station(lost[0], "relay down").waitFor();
await legend("1 behind a cut").waitFor();
await page.getByText(new RegExp(`Mend relay (${lost.join("|")}) first`)).waitFor();
await page.getByText("Floor is not served").waitFor();
await page.locator("polygon.unserved").first().waitFor();

// Rovers on unserved floor commit a result that excludes them, and are counted once.
await page.getByLabel("who committed").check();
await page.locator("circle.excluded").first().waitFor();
const counts = await page.evaluate(() => [
  document.querySelectorAll('[data-state="committed"]').length,
  Number(document.querySelector("#runs td:nth-child(3)").textContent),
  Number(document.getElementById("legend").innerText.match(/(\d+) committed/)[1]),
  document.querySelectorAll("circle.excluded").length,
]);
assert.deepEqual(counts.slice(0, 3), Array(3).fill(rovers - 10));
assert.ok(counts[3] > 10);

// Relays fail one by one, until the page says that the fence hangs on one.
for (const relay of nearest(rovers - 40, relays)) {
  if (await page.locator("circle.weak").count()) break;
  fault("crash", `${relay}`);
  await station(relay, "relay down").waitFor();
}
const weak = await page.getByText("fails too").first().getByRole("button").textContent();
await page.getByLabel("this run's progress").check();
await page.waitForFunction(() => {
  const raster = document.getElementById("raster");
  const isBusy = /entries|gather|spread|votes/.test(document.getElementById("title").textContent);
  return isBusy && raster.getContext("2d").getImageData(0, 0, raster.width, raster.height).data.some((byte) => byte > 0);
});
await page.screenshot({ path: process.argv[2] });
assert.equal(await page.locator("#counts div").count(), await page.locator("path.post").count());
fault("crash", weak);
await page.getByText(/and [1-9]\d+ cut off/).waitFor();
fault("heal");
await page.getByText(/, 0 of \d+ relays were down/).waitFor();

// One station can be found, and is then large enough to point at.
await page.getByLabel("Find a station").fill("<img src=x>");
await page.keyboard.press("Enter");
await page.getByText("Station 0: <img src=x>,").waitFor();
assert.ok((await station(0).boundingBox()).width > 8);
assert.equal(await page.locator("img").count(), 0);
await page.screenshot({ path: process.argv[2].replace(".png", "-zoomed.png") });
await page.getByRole("button", { name: "Whole map" }).click();
assert.match(await page.locator("#map > svg").getAttribute("viewBox"), /^0 0 1024 /);

const foreign = await new Promise((done) => get(url, { headers: { Host: "example.com" } }, done));
assert.equal(foreign.resume().statusCode, 403);

// A tab that is hidden through two runs and the end comes back to the last run, and its map.
const hide = (value) =>
  page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, value);
await hide(true);
const shown = Number(await page.locator("#runs td").first().textContent());
await cluster.says(new RegExp(`run ${shown + 2}:`));
await cluster.stop();
await hide(false);
await page.getByText("The cluster has ended").waitFor();
const last = JSON.parse(readFileSync("fenced-out/summary.json")).runs - 1;
assert.equal(await page.locator("#runs td").first().textContent(), `${last}`);
assert.equal(await station(0).getAttribute("cx"), await station(100 + last).getAttribute("cx"));

// Another cluster takes the port, and the page follows it.
const next = launch("alone", `--live=${new URL(url).port}`);
await page.getByText("on the apertures schedule").waitFor();
await page.locator("polygon.aperture").first().waitFor();
assert.equal(await page.locator("circle.station").count(), 60);
assert.ok((await page.getByText("The cluster has ended").isHidden()) && (await page.locator("#fence").isHidden()));

// A stream that breaks is not taken for the end.
await page.route("**/events", (route) => route.abort());
await page.reload();
await page.getByText("does not answer").waitFor();
await page.unroute("**/events");
await page.getByText("does not answer").waitFor({ state: "hidden" });
await next.stop();

// The labels of a map with many marks do not overprint.
run("plan", "alone", "--fence", "none", "--range", "110", "--runs", "0", "--map", "marked.svg");
await page.setContent(readFileSync("marked.svg", "utf8"));
const boxes = await page.locator("text").evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
const meet = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
assert.ok((await page.locator("text[textLength]").count()) > 2);
assert.ok(boxes.every((a, at) => !boxes.slice(0, at).some((b) => meet(a, b))));
await page.screenshot({ path: process.argv[2].replace(".png", "-marked.png") });
assert.deepEqual(problems, []);
await browser.close();
