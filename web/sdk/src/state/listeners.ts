/** Runs a call of the application's code, now or later, in the order of the requests. */
export type Dispatcher = (notify: () => void) => void;

/** The listeners of one kind of event. */
export class Listeners<T> {
  readonly #registrations = new Set<{ listener: (event: T) => void }>();

  constructor(private readonly dispatch: Dispatcher) {}

  /** Returns a function that removes `listener`. */
  add(listener: (event: T) => void): () => void {
    const registration = { listener };
    this.#registrations.add(registration);
    return () => this.#registrations.delete(registration);
  }

  publish(event: T): void {
    this.dispatch(() =>
      [...this.#registrations].forEach(({ listener }) => callListener(listener, event)),
    );
  }
}

/**
 * Reports a listener's exception as an uncaught one. If it propagated, a saved order would look
 * unsaved to the caller, who would place it again.
 */
export function callListener<T>(listener: (event: T) => void, event: T): void {
  try {
    listener(event);
  } catch (error) {
    reportUncaught(error);
  }
}

export function reportUncaught(error: unknown): void {
  setTimeout(() => {
    throw error;
  });
}
