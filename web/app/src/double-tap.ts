const MAX_INTERVAL_MILLIS = 500;
const MAX_DISTANCE_PIXELS = 40;

interface Tap {
  readonly x: number;
  readonly y: number;
  readonly timeStamp: number;
  readonly control: Element | null;
  /** A render can reuse the element of `control` for another action. */
  readonly label: string | undefined;
}

/** Cancels the later clicks of a series of taps if the first has put another control at its position. */
export function installDoubleTapGuard(): void {
  let previous: Tap | undefined;
  const checkClick = (event: MouseEvent) => {
    const isFromKeyboard = event.detail === 0;
    const control = findControl(event.target);
    const { clientX: x, clientY: y, timeStamp } = event;
    const tap = { x, y, timeStamp, control, label: control?.textContent };
    if (!isFromKeyboard && previous && isMisdirected(previous, tap)) {
      event.preventDefault();
      event.stopPropagation();
      previous = { ...previous, timeStamp };
    } else {
      previous = isFromKeyboard ? undefined : tap;
    }
  };
  addEventListener("click", checkClick, { capture: true });
}

function isMisdirected(first: Tap, second: Tap): boolean {
  const isFirstControl = (control: Element | null) =>
    control === first.control && control?.textContent === first.label;
  return (
    second.timeStamp - first.timeStamp <= MAX_INTERVAL_MILLIS &&
    Math.hypot(second.x - first.x, second.y - first.y) <= MAX_DISTANCE_PIXELS &&
    !isFirstControl(second.control) &&
    !isFirstControl(findControl(document.elementFromPoint(first.x, first.y)))
  );
}

function findControl(target: EventTarget | null): Element | null {
  return target instanceof Element ? target.closest("a, button") : null;
}
