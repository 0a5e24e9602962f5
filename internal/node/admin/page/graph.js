// Draws one replica's claims from left to right: roots, then each claim as a
// label between the parts that went into it and the parts that came out.

import { count, keysOf, linkTo, svg, writes } from "./dom.js";

const boxWidth = 148, boxHeight = 40, rowHeight = 48, claimWidth = 84, margin = 4;
const columnWidth = claimWidth + boxWidth;

// layOut puts a claim's outputs in the column after its latest input, level with
// its inputs if that column has room there.
function layOut(claims) {
  const places = new Map();
  const nextFreeRow = [];
  const junctions = claims.map((claim) => {
    const inputs = (claim.inputs ?? []).map((id) => places.get(id));
    const column = Math.max(-1, ...inputs.map((place) => place.column)) + 1;
    const level = inputs.reduce((sum, place) => sum + place.row / inputs.length, 0);
    const spread = (claim.outputs.length - 1) / 2;
    const top = Math.max(nextFreeRow[column] ?? 0, level - spread);
    nextFreeRow[column] = top + claim.outputs.length;
    const outputs = claim.outputs.map((output, i) => ({ column, row: top + i, id: output.part }));
    for (const place of outputs) places.set(place.id, place);
    return { claim, inputs, outputs, column, row: top + spread };
  });
  return { places, junctions, columns: nextFreeRow.length, rows: Math.max(...nextFreeRow) };
}

const left = (place) => place.column * columnWidth + claimWidth;
const middle = (place) => margin + place.row * rowHeight + boxHeight / 2;

function edge(x1, y1, x2, y2) {
  const bend = (x1 + x2) / 2;
  return svg("path", { class: "edge", d: `M${x1} ${y1}C${bend} ${y1} ${bend} ${y2} ${x2} ${y2}` });
}

function drawEdges(junction) {
  const x = left(junction) - claimWidth / 2, y = middle(junction);
  return [
    junction.inputs.map((place) => edge(left(place) + boxWidth, middle(place), x - 20, y)),
    junction.outputs.map((place) => edge(x + 20, y, left(place), middle(place))),
  ];
}

function drawClaim(junction) {
  const { kind, node, at } = junction.claim;
  return svg("g", { class: "claim", transform: `translate(${left(junction) - claimWidth / 2} ${middle(junction)})` },
    svg("title", {}, `${kind} on ${node}, ${new Date(at).toUTCString()}`),
    svg("rect", { x: -27, y: -9, width: 54, height: 18, rx: 9 }),
    svg("text", { y: 4 }, kind));
}

function drawPart(part, place, subject) {
  const classes = ["part", part.state, part.covers && "covers", part.id === subject && "subject"];
  return svg("a", { href: linkTo("part", part.id), class: classes.filter(Boolean).join(" ") },
    svg("title", {}, `${part.id}: ${part.state}, keys ${keysOf(part.extent)}`),
    svg("g", { transform: `translate(${left(place)} ${middle(place) - boxHeight / 2})` },
      svg("rect", { width: boxWidth, height: boxHeight, rx: 5 }),
      svg("text", { x: 8, y: 16, class: "id" }, part.id),
      svg("text", { x: 8, y: 32, class: "detail" }, `${count(writes(part.extent), "write")} · ${part.state}`)));
}

export function drawFamily(family, subject) {
  const { places, junctions, columns, rows } = layOut(family.claims);
  return svg("svg", { width: columns * columnWidth + margin, height: rows * rowHeight, "aria-label": `Lineage on ${family.node}` },
    junctions.map(drawEdges),
    junctions.map(drawClaim),
    family.parts.map((part) => drawPart(part, places.get(part.id), subject)));
}
