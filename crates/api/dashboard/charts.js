// Canvas charts. Drawing costs a few thousand rectangles at most, whatever the cluster's size.

import { setTooltip } from "./tooltip.js";

const AXIS_WIDTH = 48;
const AXIS_HEIGHT = 16;
const TOP_MARGIN = 8;
const BAR_WIDTH_MIN = 3;

/** From no receipts to the most. */
export const HEAT_COLORS = ["#182232", "#1d3f66", "#3a62c4", "#b995ff", "#fff3a8"];

const style = getComputedStyle(document.documentElement);
const getColor = (name) => style.getPropertyValue(`--${name}`);

/** Clears `canvas`, and returns its context with the bounds of the plot inside the axes. */
function beginPlot(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `10.5px ${getComputedStyle(canvas).fontFamily}`;
  context.textBaseline = "middle";
  const width = canvas.clientWidth - AXIS_WIDTH;
  const height = canvas.clientHeight - AXIS_HEIGHT - TOP_MARGIN;
  return { context, left: AXIS_WIDTH, top: TOP_MARGIN, width, height, bottom: TOP_MARGIN + height };
}

function drawLabel({ context }, text, x, y, alignment) {
  context.fillStyle = getColor("muted");
  context.textAlign = alignment;
  context.fillText(text, x, y);
}

function drawBottomLabel(plot, text, x, alignment = "center") {
  drawLabel(plot, text, x, plot.bottom + AXIS_HEIGHT / 2 + 2, alignment);
}

/** Draws grid lines up to a round number that covers `values`, and returns the value-to-y scale. */
function drawValueAxis(plot, values, stepCount, format) {
  const rawStep = Math.max(1, Math.max(...values) / stepCount);
  const magnitude = 10 ** Math.floor(Math.log10(rawStep));
  const step = magnitude * [1, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= rawStep);
  const getY = (value) => plot.bottom - (value / (step * stepCount)) * plot.height;
  for (let index = 0; index <= stepCount; index++) {
    const y = Math.round(getY(index * step));
    drawLabel(plot, format(index * step), plot.left - 7, y, "right");
    plot.context.fillStyle = getColor("line");
    plot.context.fillRect(plot.left, y, plot.width, 1);
  }
  return getY;
}

/** Returns about eight shard indexes at a spacing that is a power of two. */
function getShardTicks(shardCount) {
  const step = 2 ** Math.max(0, Math.ceil(Math.log2(shardCount / 8)));
  return Array.from({ length: Math.ceil(shardCount / step) }, (_, index) => index * step);
}

/**
 * Plots the last `spanMs` of `samples`, which have a `timeMs`. Each series has a `label`, a `color`
 * and the `key` of its value in a sample; a missing value leaves a gap.
 */
export function drawTimeSeries(canvas, samples, spanMs, allSeries, format) {
  const plot = beginPlot(canvas);
  const { context } = plot;
  const values = samples.flatMap((sample) => allSeries.map(({ key }) => sample[key] ?? 0));
  const getY = drawValueAxis(plot, values, 4, format);
  const getX = (sample) => plot.left + plot.width * (1 - (samples.at(-1).timeMs - sample.timeMs) / spanMs);
  drawBottomLabel(plot, `${Math.round(spanMs / 1000)} s earlier`, plot.left, "left");
  drawBottomLabel(plot, new Date(samples.at(-1).timeMs).toLocaleTimeString(), plot.left + plot.width, "right");

  context.lineWidth = 1.75;
  context.lineCap = "round";
  for (const { key, color, isFilled } of allSeries.toReversed()) {
    const [line, area] = [new Path2D(), new Path2D()];
    samples.slice(1).forEach((end, index) => {
      const start = samples[index];
      if (start[key] == null || end[key] == null) return;
      for (const path of [line, area]) {
        path.moveTo(getX(start), getY(start[key]));
        path.lineTo(getX(end), getY(end[key]));
      }
      area.lineTo(getX(end), plot.bottom);
      area.lineTo(getX(start), plot.bottom);
    });
    const gradient = context.createLinearGradient(0, plot.top, 0, plot.bottom);
    gradient.addColorStop(0, `${getColor(color)}55`);
    gradient.addColorStop(1, `${getColor(color)}05`);
    context.fillStyle = gradient;
    if (isFilled) context.fill(area);
    context.strokeStyle = getColor(color);
    context.stroke(line);
  }

  const grid = { columns: samples.map(getX), rows: [0], right: plot.left + plot.width + 1, start: [samples.length - 1, 0] };
  setTooltip(canvas, grid, (column) => {
    const sample = samples[column];
    const lines = allSeries.map(({ label, key }) => `${label}: ${format(sample[key])}`);
    return [new Date(sample.timeMs).toLocaleTimeString(), ...lines].join("\n");
  });
}

/** Plots one value per shard. Where shards must share a bar, it shows the highest of them. Returns a description of the highest. */
export function drawShardBars(canvas, values, color, format) {
  const plot = beginPlot(canvas);
  const getY = drawValueAxis(plot, values, 1, format);
  const shardWidth = plot.width / values.length;
  const shardsPerBar = Math.ceil(BAR_WIDTH_MIN / Math.max(shardWidth, Number.EPSILON));
  const barWidth = shardWidth * shardsPerBar;
  const highestShards = [];
  plot.context.fillStyle = getColor(color);
  for (let first = 0; first < values.length; first += shardsPerBar) {
    const value = Math.max(...values.slice(first, first + shardsPerBar));
    highestShards.push(values.indexOf(value, first));
    const height = value > 0 ? Math.max(1.5, plot.bottom - getY(value)) : 0;
    const x = plot.left + first * shardWidth + barWidth * 0.12;
    plot.context.fillRect(x, plot.bottom - height, barWidth * 0.76, height);
  }
  for (const shard of getShardTicks(values.length)) {
    drawBottomLabel(plot, shard, plot.left + (shard + 0.5) * shardWidth);
  }
  const describeShard = (shard) => `Shard ${shard}: ${format(values[shard])}`;
  const highestShard = values.indexOf(Math.max(...values));
  const columns = highestShards.map((_, index) => plot.left + index * barWidth);
  const grid = { columns, rows: [0], right: plot.left + plot.width, start: [Math.floor(highestShard / shardsPerBar), 0] };
  setTooltip(canvas, grid, (column) => describeShard(highestShards[column]));
  return values[highestShard] > 0 ? describeShard(highestShard) : "";
}

function getHeatColor(fraction) {
  const position = fraction * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const getChannel = (color, offset) => parseInt(color.slice(offset, offset + 2), 16);
  const channels = [1, 3, 5].map((offset) => {
    const [low, high] = [getChannel(HEAT_COLORS[index], offset), getChannel(HEAT_COLORS[index + 1], offset)];
    return Math.round(low + (high - low) * (position - index));
  });
  return `rgb(${channels})`;
}

/** Plots `receipts[source][destination]` on a logarithmic scale up to `receiptsMax`. Returns a description of the highest cell. */
export function drawHeatMap(canvas, { receipts, shards_per_cell: shardsPerCell }, shardCount, receiptsMax) {
  const plot = beginPlot(canvas);
  const { context } = plot;
  plot.height -= AXIS_HEIGHT;
  plot.bottom -= AXIS_HEIGHT;
  const [cellWidth, cellHeight] = [plot.width / receipts.length, plot.height / receipts.length];
  // Edges on whole pixels keep the gaps between cells even.
  const getX = (column) => Math.round(plot.left + column * cellWidth);
  const getY = (row) => Math.round(plot.top + row * cellHeight);
  receipts.forEach((counts, row) =>
    counts.forEach((count, column) => {
      context.fillStyle = getHeatColor(Math.log1p(count) / Math.log1p(receiptsMax));
      context.fillRect(getX(column), getY(row), getX(column + 1) - getX(column) - 1, getY(row + 1) - getY(row) - 1);
    }),
  );
  for (const shard of getShardTicks(shardCount)) {
    drawLabel(plot, shard, plot.left - 6, getY(shard / shardsPerCell + 0.5), "right");
    drawBottomLabel(plot, shard, getX(shard / shardsPerCell + 0.5));
  }
  drawLabel(plot, "destination shard", plot.left + plot.width / 2, plot.bottom + AXIS_HEIGHT * 1.6, "center");
  context.rotate(-Math.PI / 2);
  drawLabel(plot, "source shard", -plot.top - plot.height / 2, 7, "center");

  const describeCell = (cell) => {
    const [first, last] = [cell * shardsPerCell, Math.min((cell + 1) * shardsPerCell, shardCount) - 1];
    return first === last ? first : `${first}–${last}`;
  };
  const describePair = (column, row) => `Shard ${describeCell(row)} → ${describeCell(column)}: ${receipts[row][column]} in flight`;
  const highestIndex = receipts.flat().indexOf(receiptsMax);
  const start = highestIndex < 0 ? [0, 0] : [highestIndex % receipts.length, Math.floor(highestIndex / receipts.length)];
  const [columns, rows] = [getX, getY].map((getEdge) => receipts.map((_, index) => getEdge(index)));
  setTooltip(canvas, { columns, rows, right: getX(receipts.length), bottom: getY(receipts.length), start }, describePair);
  return highestIndex < 0 ? "" : describePair(...start);
}
