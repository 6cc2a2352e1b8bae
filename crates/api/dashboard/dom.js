// Builds and updates elements. Text is only ever inserted as text.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createButton(label, handleClick) {
  const button = createElement("button", "link", label);
  button.addEventListener("click", handleClick);
  return button;
}

export function createRow(...cells) {
  return createElement("tr", null, ...cells.map((cell) => createElement("td", null, cell)));
}

/** Changes only the nodes that differ, so that a refresh keeps the selection and the focus. */
export function setContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement("div", null, ...children));
}

function updateChildren(target, source) {
  const [oldNodes, newNodes] = [[...target.childNodes], [...source.childNodes]];
  newNodes.forEach((node, index) => (oldNodes[index] ? updateNode(oldNodes[index], node) : target.append(node)));
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
}

function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeName !== source.nodeName) return target.replaceWith(source);
  if (target instanceof Text) return updateText(target, source.data);
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    if (source.hasAttribute(name)) target.setAttribute(name, source.getAttribute(name));
    else target.removeAttribute(name);
  }
  updateChildren(target, source);
}

/** Assigning `data` moves a selection's ends in `node` to its start, so they are set again. */
function updateText(node, data) {
  const selection = getSelection();
  const ends = [
    [selection.anchorNode, selection.anchorOffset],
    [selection.focusNode, selection.focusOffset],
  ];
  const oldLength = node.length;
  node.data = data;
  if (!ends.some(([endNode]) => endNode === node)) return;
  const getOffset = (offset) => (offset === oldLength ? data.length : Math.min(offset, data.length));
  selection.setBaseAndExtent(...ends.flatMap(([endNode, offset]) => [endNode, endNode === node ? getOffset(offset) : offset]));
}
