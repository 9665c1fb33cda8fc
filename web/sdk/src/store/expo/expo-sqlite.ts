import { describeError } from "../../model/errors.js";
import {
  ResultCode,
  SqliteError,
  type SqlDatabase,
  type SqlValue,
} from "../sqlite/sql-database.js";
import type { ExpoDatabase, ExpoModules, ExpoStatement } from "./expo-modules.js";

/**
 * `execSync` reports only SQLite's message, and so do other methods in some releases for Android.
 * The first six are those of `sqlite3_errstr`. The others follow from a changed header or schema.
 */
const CODES_BY_MESSAGE: readonly (readonly [RegExp, number])[] = [
  [/database or disk is full/, ResultCode.FULL],
  [/disk I\/O error/, ResultCode.IOERR],
  [/database is locked/, ResultCode.BUSY],
  [/attempt to write a readonly database/, ResultCode.READONLY],
  [/file is not a database/, ResultCode.NOTADB],
  [/database disk image is malformed/, ResultCode.CORRUPT],
  [/malformed database schema/, ResultCode.CORRUPT],
  [/unsupported file format|no such (table|column)/, ResultCode.ERROR],
];

/** A connection of `expo-sqlite`, through its synchronous methods. */
export class ExpoSqlite implements SqlDatabase {
  #connection: ExpoDatabase | undefined;
  readonly #statements = new Map<string, ExpoStatement>();

  constructor({ sqlite }: ExpoModules, directoryUri: string, name: string) {
    // Otherwise all opens of one file share a connection.
    const options = { useNewConnection: true };
    this.#connection = callBinding(() => sqlite.openDatabaseSync(name, options, directoryUri));
  }

  execute(sql: string): void {
    callBinding(() => this.#getConnection().execSync(sql));
  }

  run(sql: string, ...parameters: SqlValue[]): void {
    callBinding(() => this.#runStatement(sql, parameters));
  }

  query<Row extends SqlValue[]>(sql: string, ...parameters: SqlValue[]): Row[] {
    return callBinding(() => this.#runStatement(sql, parameters), ResultCode.IOERR_READ) as Row[];
  }

  close(): void {
    const connection = this.#connection;
    this.#connection = undefined;
    for (const statement of this.#statements.values()) {
      try {
        statement.finalizeSync();
      } catch {
        // It repeats the statement's last failure.
      }
    }
    this.#statements.clear();
    callBinding(() => connection?.closeSync());
  }

  #getConnection(): ExpoDatabase {
    if (!this.#connection) {
      throw new Error("the database is closed");
    }
    return this.#connection;
  }

  #runStatement(sql: string, parameters: SqlValue[]): unknown[] {
    const statement = this.#statements.get(sql) ?? this.#getConnection().prepareSync(sql);
    this.#statements.set(sql, statement);
    return statement.executeForRawResultSync(parameters).getAllSync();
  }
}

/** @param ioErrorCode what an I/O error means. The binding has at most the primary code */
function callBinding<T>(call: () => T, ioErrorCode: number = ResultCode.IOERR): T {
  try {
    return call();
  } catch (cause) {
    const message = describeError(cause);
    const resultCode = Number(
      /Error code (\d+)/.exec(message)?.[1] ??
        CODES_BY_MESSAGE.find(([pattern]) => pattern.test(message))?.[1] ??
        ResultCode.UNKNOWN,
    );
    throw new SqliteError(message, resultCode === ResultCode.IOERR ? ioErrorCode : resultCode, {
      cause,
    });
  }
}
