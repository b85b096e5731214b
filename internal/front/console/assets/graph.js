import {card, el, svg} from "./dom.js";

const span = 180; // seconds
const height = 100;

// A master knows only its own time in office. The page keeps what came before,
// so that a failover shows as the gap that it was.
let epoch, earlier = [], latest = [];

// remember returns the seconds to draw, each with the time that it ended at.
export function remember(pulse, now) {
  if (pulse) {
    if (pulse.epoch !== epoch) [epoch, earlier] = [pulse.epoch, [...earlier, ...latest].slice(-span)];
    latest = pulse.seconds.map((second, i) => ({...second, epoch, at: now - (pulse.seconds.length - 1 - i)}));
  }
  return [...earlier, ...latest].map(s => ({...s, age: now - s.at})).filter(s => s.age < span);
}

// A scale gives a value's height, from 0 to 1, and the value at the top.
export function linear(most) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(most, 1)));
  const top = unit * [1, 1.5, 2, 3, 4, 6, 8, 10, 15].find(step => unit * step >= most * 1.05);
  return {top, place: value => value / top};
}

// Waits run from a tenth of a millisecond to seconds, and both ends matter.
export function logarithmic(most) {
  const floor = -4, ceiling = Math.ceil(Math.log10(Math.max(most, 0.01)));
  return {top: 10 ** ceiling, note: ", log scale", place: value => Math.max(Math.log10(value) - floor, 0) / (ceiling - floor)};
}

function trace(seconds, {key, tone}, scale) {
  const x = s => (span - s.age).toFixed(1);
  const points = seconds.map(s => `${x(s)},${(height * (1 - scale.place(s[key]))).toFixed(1)}`).join(" ");
  return svg("g", {class: tone},
    svg("polygon", {points: `${x(seconds[0])},${height} ${points} ${x(seconds.at(-1))},${height}`}),
    svg("polyline", {points}));
}

export function graph(title, seconds, series, format, scaleFor = linear) {
  const scale = scaleFor(Math.max(0, ...seconds.flatMap(s => series.map(({key}) => s[key]))));
  const offices = [...Map.groupBy(seconds, s => s.epoch).values()];
  const current = seconds.find(s => s.age < 1);
  return card(title, null,
    el(series.length > 1 ? "div.figures.several" : "div.figures",
      series.map(({key, tone, label}) => el(`span.${tone}`, el("b", current ? format(current[key]) : "–"), " ", label))),
    el("div.axis", format(scale.top), scale.note),
    svg("svg", {class: "graph", viewBox: `0 0 ${span} ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": title},
      [0, height / 2, height].map(y => svg("line", {x2: span, y1: y, y2: y})),
      series.map(one => offices.map(office => trace(office, one, scale)))),
    el("div.axis", el("span", "3 min ago"), el("span", "now")));
}
