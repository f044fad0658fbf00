// The map: what is drawn over it, and which part of it is in view.
const MOST_ZOOM = 80;
const STATION_RADIUS = 6;
const frame = document.getElementById("map");
let svg, whole, view;

export const pin = (id) => svg.querySelector(`circle.station[data-station="${Number(id)}"]`);

/** Replaces the picture, and keeps the view if its size is the same. */
export function draw(markup) {
  frame.innerHTML = markup;
  svg = frame.firstElementChild;
  const { width, height } = svg.viewBox.baseVal;
  if (width !== whole?.width || height !== whole?.height) view = { x: 0, y: 0, zoom: 1 };
  whole = { width, height };
  look(view);
}

/** Has the next picture shown whole. */
export const forget = () => (whole = undefined);

function look({ x, y, zoom }) {
  const [width, height] = [whole.width / zoom, whole.height / zoom];
  const within = (value, most) => Math.max(0, Math.min(value, most));
  view = { x: within(x, whole.width - width), y: within(y, whole.height - height), zoom };
  svg.setAttribute("viewBox", `${view.x} ${view.y} ${width} ${height}`);
  // A station grows to a size that can be pointed at, and no further, so that a crowd comes apart.
  frame.style.setProperty("--shrink", Math.min(1, STATION_RADIUS / pin(0).r.baseVal.value / zoom));
}

const under = (x, y) => new DOMPoint(x, y).matrixTransform(svg.getScreenCTM().inverse());
function middleOf(element) {
  const { x, y, width, height } = element.getBoundingClientRect();
  return under(x + width / 2, y + height / 2);
}

export function zoomBy(factor, fixed = middleOf(svg)) {
  const zoom = Math.max(1, Math.min(view.zoom * factor, MOST_ZOOM));
  const shifted = (axis) => fixed[axis] - ((fixed[axis] - view[axis]) * view.zoom) / zoom;
  look({ x: shifted("x"), y: shifted("y"), zoom });
}

export function zoomTo(id) {
  const [{ x, y }, zoom] = [middleOf(pin(id)), Math.max(view.zoom, 12)];
  look({ x: x - whole.width / zoom / 2, y: y - whole.height / zoom / 2, zoom });
}

frame.addEventListener("wheel", (event) => {
  event.preventDefault();
  zoomBy(2 ** (-event.deltaY / 200), under(event.clientX, event.clientY));
});
frame.addEventListener("pointermove", ({ buttons, movementX, movementY }) => {
  if (!buttons) return;
  const scale = svg.getScreenCTM().a;
  look({ ...view, x: view.x - movementX / scale, y: view.y - movementY / scale });
});

function shape(tag, kind, attributes) {
  const made = document.createElementNS(svg.namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.classList.add("overlay", kind);
  return made;
}

/** Both take a class's name to a list: of polygons as [strip, x, y] corners, and of stations. */
export function overlay(areas, rings) {
  for (const stale of svg.querySelectorAll(".overlay")) stale.remove();
  const strips = svg.querySelectorAll("svg.strip");
  for (const [kind, polygons] of Object.entries(areas)) {
    for (const corners of polygons) {
      const points = corners.map(([, x, y]) => `${x},${y}`).join(" ");
      const touched = corners.map(([strip]) => strip);
      for (let strip = Math.min(...touched); strip <= Math.max(...touched); strip++) {
        strips[strip].querySelector("circle.station")?.before(shape("polygon", kind, { points }));
      }
    }
  }
  for (const [kind, ids] of Object.entries(rings)) {
    for (const { parentNode, cx, cy } of ids.map(pin).filter(Boolean)) {
      parentNode.append(shape("circle", kind, { cx: cx.baseVal.value, cy: cy.baseVal.value, r: 7 }));
    }
  }
}
