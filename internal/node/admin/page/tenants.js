import { figure, html, linkTo, number, selection, show, table } from "./dom.js";

const shownTenants = 10;
const rate = (n) => number(n < 100 ? Math.round(n * 10) / 10 : Math.round(n));

// The columns by which tenants can be ranked.
const measures = {
  series: ["Active series", (t) => t.active_series],
  rows: ["Rows/s", (t) => t.rows_per_second],
  rejected: ["Rejected rows", (t) => t.last_minute.rejected_rows],
  errors: ["Errors", (t) => t.last_minute.refused + t.last_minute.failed],
};

// showTraffic shows what clients are doing, and the tenants that lead by the measure that the address names.
export function showTraffic({ total, active_tenants, top, uncounted }) {
  const by = Object.hasOwn(measures, selection().get("sort")) ? selection().get("sort") : "series";
  const [, size] = measures[by];
  const leaders = top.filter((t) => size(t) > 0).sort((a, b) => size(b) - size(a)).slice(0, shownTenants);
  const { writes, queries, rejected_rows, refused, failed } = total.last_minute;
  show("traffic",
    html("h2", {}, "Traffic of the last minute"),
    html("div", { class: "figures" },
      figure(rate(total.rows_per_second), "rows a second"),
      figure(number(total.active_series), "active series"),
      figure(number(active_tenants), "active tenants"),
      figure(number(writes), "writes"),
      figure(number(queries), "queries"),
      figure(number(rejected_rows), "rejected rows", rejected_rows > 0 && "warn"),
      figure(number(refused), "refused (4xx)", refused > 0 && "warn"),
      figure(number(failed), "failed (5xx)", failed > 0 && "bad")),
    uncounted.map((line) => html("p", {}, html("span", { class: "badge warn" }, "not counted"), " ", line)),
    top.length > 0 && [
      html("h3", {}, "Top tenants"),
      table(["Tenant", ...Object.entries(measures).map(([name, [heading]]) =>
        (name === by ? html("b", {}, `${heading} ↓`) : html("a", { href: linkTo("sort", name) }, heading)))],
      leaders.map((t) => [t.name, ...Object.values(measures).map(([, of]) => rate(of(t)))])),
    ]);
}
