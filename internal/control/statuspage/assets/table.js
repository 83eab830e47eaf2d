import { getElement, setText, updateChildren, updateTexts } from "./dom.js";

const HARMLESS_FLAGS = ["drained", "removed", "lost", "maintenance", "slow"];

// ProcessTable shows one page of the processes that match its filter. Those that need attention come first.
export class ProcessTable {
  #processes = [];
  #pageIndex = 0;

  // Each process has a unique key, a state and flags. states is in display order, and each of columns is
  // [title, function from a process to text, class name].
  constructor(id, label, { states, columns, pageSize }) {
    Object.assign(this, { section: getElement(id), states, columns, pageSize });
    this.section.append(getElement("table-template").content.cloneNode(true));
    this.filter = this.section.querySelector("input");
    this.filter.ariaLabel = `Filter the ${label}`;
    this.section.querySelector(".scroller").ariaLabel = `Table of the ${label}`;
    updateTexts(this.section.querySelector("thead tr"), "th", columns.map(([title, , name]) => [title, name]));
    this.filter.addEventListener("input", () => this.#renderPage(0));
    for (const button of this.section.querySelectorAll("button")) {
      button.addEventListener("click", () => this.#renderPage(this.#pageIndex + Number(button.value)));
    }
  }

  setProcesses(processes) {
    const getRank = ({ state, flags }) => {
      if (state === "down") return 0;
      if (flags.some((flag) => !HARMLESS_FLAGS.includes(flag))) return 1;
      return flags.length ? 2 : 3 + this.states.indexOf(state);
    };
    this.#processes = processes.toSorted((a, b) => getRank(a) - getRank(b));
    const counts = new Map(this.states.map((state) => [state, 0]));
    for (const name of processes.flatMap(({ state, flags }) => [state, ...flags])) {
      counts.set(name, (counts.get(name) ?? 0) + 1);
    }
    const legend = [...counts].map(([name, count]) => [`${count} ${name}`, this.states.includes(name) ? name : "flag"]);
    updateTexts(this.section.querySelector(".legend"), "span", legend);
    this.#renderPage(this.#pageIndex);
  }

  #renderPage(pageIndex) {
    const terms = this.filter.value.toLowerCase().split(/\s+/).filter(Boolean);
    const textColumns = this.columns.filter(([, , name]) => name !== "number");
    const matches = this.#processes.filter((process) => terms.every((term) =>
      textColumns.some(([, getText]) => getText(process).toLowerCase().includes(term))));
    const lastPageIndex = Math.max(0, Math.ceil(matches.length / this.pageSize) - 1);
    this.#pageIndex = Math.max(0, Math.min(pageIndex, lastPageIndex));
    const offset = this.#pageIndex * this.pageSize;
    const visible = matches.slice(offset, offset + this.pageSize);
    updateChildren(this.section.querySelector("tbody"), visible, "tr", ({ key }) => key, (row, process) => {
      row.className = process.state;
      updateTexts(row, "td", this.columns.map(([, getText, name]) => [getText(process), name]));
    });
    const range = `${offset + 1}–${offset + visible.length} of ${matches.length}`;
    setText(this.section.querySelector(".pager [role=status]"), visible.length ? range : "No match");
    // A button with the disabled attribute would lose the keyboard focus.
    const [previous, next] = this.section.querySelectorAll("button");
    previous.ariaDisabled = this.#pageIndex === 0;
    next.ariaDisabled = this.#pageIndex === lastPageIndex;
  }
}
