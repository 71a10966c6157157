// Builds DOM nodes. Every string becomes a text node, so a user's text is never parsed as markup.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createBar(fraction, color) {
  const fill = createElement('div', color);
  fill.style.width = `${100 * Math.min(fraction, 1)}%`;
  return createElement('div', 'bar', fill);
}

/** Each column is [title, className, getContent], and getContent returns a child or an array of children. */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) {
    return createElement('p', 'muted', emptyText);
  }
  const header = createElement('tr', '', ...columns.map(([title, className]) => createElement('th', className, title)));
  const createRow = row => createElement('tr', '',
    ...columns.map(([, className, getContent]) => createElement('td', className, ...[getContent(row)].flat())));
  return createElement('table', '', createElement('thead', '', header), createElement('tbody', '', ...rows.map(createRow)));
}

export function createPageButtons({ index, hasNext }, showPage) {
  const createButton = (label, pageIndex, isEnabled) => {
    const button = createElement('button', '', label);
    button.disabled = !isEnabled;
    button.addEventListener('click', () => showPage(pageIndex));
    return button;
  };
  return index === 0 && !hasNext
    ? []
    : [createButton('Previous', index - 1, index > 0), ` Page ${index + 1} `, createButton('Next', index + 1, hasNext)];
}

/**
 * Keeps the present children if they are equal or being pressed, so that a refresh loses no selection or click.
 * The focus moves to the equal link or button among the new children.
 */
export function updateContent(element, ...children) {
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element) && !element.matches(':active')) {
    const focused = element.contains(document.activeElement) ? document.activeElement : null;
    element.replaceChildren(...updated.childNodes);
    [...element.querySelectorAll('a, button')].find(other => other.isEqualNode(focused))?.focus({ preventScroll: true });
  }
}
