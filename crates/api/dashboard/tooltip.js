// The values of a chart, under the pointer or selected with the arrow keys.

const TOOLTIP_OFFSET = 14;
const KEY_STEPS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

/** The `canvas` that is being read, with the pointer's `event` or the keyboard's `cell`. */
let selection;

/**
 * `describeCell(column, row)` returns a cell's tooltip. `columns` and `rows` are the cells' left and
 * top edges, and `start` is the cell that the keyboard selects first.
 */
export function setTooltip(canvas, { columns, rows, right, bottom = Infinity, start }, describeCell) {
  const tooltip = document.getElementById("tooltip");
  const clampCell = (cell) => [columns, rows].map((edges, axis) => Math.max(0, Math.min(cell[axis], edges.length - 1)));
  const findPointedCell = (x, y) => {
    const cell = [columns.findLastIndex((edge) => edge <= x), rows.findLastIndex((edge) => edge <= y)];
    return x < right && y < bottom && !cell.includes(-1) ? cell : undefined;
  };
  const selectCell = (newSelection) => {
    selection = newSelection;
    const [{ left, top }, event] = [canvas.getBoundingClientRect(), selection?.event];
    const cell = event ? findPointedCell(event.clientX - left, event.clientY - top) : selection && clampCell(selection.cell);
    const text = cell ? describeCell(...cell) : "";
    // A screen reader announces every assignment.
    if (tooltip.textContent !== text) tooltip.textContent = text;
    tooltip.hidden = !cell;
    if (!cell) return;
    const [x, y] = event ? [event.clientX, event.clientY] : [left + columns[cell[0]], top + rows[cell[1]]];
    tooltip.style.left = `${Math.min(x + TOOLTIP_OFFSET, innerWidth - tooltip.offsetWidth - TOOLTIP_OFFSET)}px`;
    tooltip.style.top = `${y + TOOLTIP_OFFSET}px`;
  };
  // A finger leaves the canvas as soon as it is lifted, and the tooltip then stays until the blur.
  canvas.onpointerleave = ({ pointerType }) => pointerType === "touch" || selectCell(undefined);
  canvas.onblur = () => selectCell(undefined);
  canvas.onpointerdown = canvas.onpointermove = (event) => selectCell({ canvas, event });
  canvas.onfocus = () => canvas.matches(":focus-visible") && selectCell({ canvas, cell: start });
  canvas.onkeydown = (event) => {
    if (event.key === "Escape") selectCell(undefined);
    const step = KEY_STEPS[event.key];
    if (!step || (step[1] !== 0 && rows.length === 1)) return;
    event.preventDefault();
    const cell = selection?.canvas === canvas ? (selection.cell ?? start) : start;
    selectCell({ canvas, cell: clampCell(cell.map((index, axis) => index + step[axis])) });
  };
  // A selection at rest sends no event when the data under it changes.
  if (selection?.canvas === canvas) selectCell(selection);
}
