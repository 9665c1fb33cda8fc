import type { ChangedIds } from "../store/replica.js";
import { Dependencies, type TreeReader } from "../view/tree-reader.js";
import { callListener, type Dispatcher } from "./listeners.js";
import { ResultSnapshot } from "./result-snapshot.js";

export type Query<T> = (reader: TreeReader) => T;

interface LiveQuery {
  readonly dependencies: Dependencies;
  readonly run: () => void;
}

/**
 * Runs each query again after a change to a node that it read, to an ancestor of one, or to a child
 * of either, and after every change if it has used a path pattern. The listener hears only of a result that is not deeply equal to the last.
 */
export class LiveQueries {
  readonly #queries = new Set<LiveQuery>();

  constructor(
    private readonly read: <T>(query: Query<T>, dependencies: Dependencies) => T,
    private readonly dispatch: Dispatcher,
  ) {}

  get isEmpty(): boolean {
    return this.#queries.size === 0;
  }

  usesQueryKey(key: string): boolean {
    return [...this.#queries].some(({ dependencies }) => dependencies.queryKeys.has(key));
  }

  /** Reports the first result before it returns, and returns a function that ends the query. */
  add<T>(query: Query<T>, onResult: (result: T) => void, onError: (error: unknown) => void) {
    const dependencies = new Dependencies();
    let last: ResultSnapshot | undefined;
    const run = () => {
      const previous = last;
      dependencies.ids.clear();
      dependencies.queryKeys.clear();
      let result;
      try {
        result = this.read(query, dependencies);
        last = new ResultSnapshot(result);
      } catch (error) {
        last = undefined;
        callListener(onError, error);
        return;
      }
      if (!previous?.equals(last)) {
        callListener(onResult, result);
      }
    };
    const liveQuery = { dependencies, run };
    this.#queries.add(liveQuery);
    run();
    return () => void this.#queries.delete(liveQuery);
  }

  update(changedIds: ChangedIds): void {
    const ids = changedIds === "all" ? undefined : [...changedIds];
    this.dispatch(() => {
      for (const { dependencies, run } of this.#queries) {
        if (
          dependencies.queryKeys.size > 0 ||
          (ids?.some((id) => dependencies.ids.has(id)) ?? true)
        ) {
          run();
        }
      }
    });
  }
}
