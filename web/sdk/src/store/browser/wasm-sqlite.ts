import type { Database, PreparedStatement, Sqlite3Static } from "@sqlite.org/sqlite-wasm";
import { describeError } from "../../model/errors.js";
import { decodeUtf8 } from "../../wire/text-encoding.js";
import {
  ResultCode,
  SqliteError,
  type SqlDatabase,
  type SqlValue,
} from "../sqlite/sql-database.js";
import { openConnection, type OpenFile } from "./page-vfs.js";
import type { PagedFile } from "./paged-file.js";

/** SQLite does not copy the value. */
const SQLITE_STATIC = 0;

/** The functions of https://sqlite.org/c3ref/funclist.html that run for each row. */
type RowFunctions = Record<
  | `sqlite3_bind_${"blob" | "text" | "double" | "int" | "null"}`
  | `sqlite3_column_${"count" | "type" | "blob" | "bytes" | "double"}`
  | `sqlite3_${"step" | "reset"}`,
  (...values: number[]) => number
>;

const ENCODER = new TextEncoder();

/**
 * A connection of SQLite's WebAssembly build to a `PagedFile`. It binds and reads values through
 * the C functions, because the wrappers took most of the time of a download.
 */
export class WasmSqlite implements SqlDatabase {
  readonly #connection: Database;
  readonly #functions: RowFunctions;
  readonly #file: OpenFile;
  readonly #statements = new Map<string, PreparedStatement>();
  /** The memory of the parameters of the statement that runs. */
  #buffer = { address: 0, byteCount: 0 };

  constructor(
    private readonly sqlite: Sqlite3Static,
    pages: PagedFile,
  ) {
    this.#file = { pages };
    this.#connection = this.#callBinding(() => openConnection(sqlite, this.#file));
    this.#functions = sqlite.wasm.exports as RowFunctions;
  }

  execute(sql: string): void {
    this.#callBinding(() => this.#connection.exec(sql));
  }

  run(sql: string, ...parameters: SqlValue[]): void {
    this.query(sql, ...parameters);
  }

  query<Row extends SqlValue[]>(sql: string, ...parameters: SqlValue[]): Row[] {
    return this.#callBinding(() => {
      const statement = this.#prepare(sql);
      this.#bindParameters(statement, parameters);
      const rows: Row[] = [];
      while (this.#functions.sqlite3_step(statement) === this.sqlite.capi.SQLITE_ROW) {
        rows.push(this.#readRow(statement) as Row);
      }
      const resultCode = this.#functions.sqlite3_reset(statement);
      if (resultCode !== 0) {
        throw new SqliteError(this.sqlite.capi.sqlite3_errmsg(this.#connection), resultCode);
      }
      return rows;
    });
  }

  close(): void {
    this.#connection.close();
    this.#statements.clear();
    this.#resizeBuffer(0);
  }

  #prepare(sql: string): number {
    let statement = this.#statements.get(sql);
    if (!statement) {
      statement = this.#connection.prepare(sql);
      this.#statements.set(sql, statement);
    }
    return statement.pointer ?? 0;
  }

  #resizeBuffer(byteCount: number): void {
    const { wasm } = this.sqlite;
    wasm.dealloc(this.#buffer.address);
    this.#buffer = { address: 0, byteCount: 0 };
    this.#buffer = { address: byteCount && wasm.alloc(byteCount), byteCount };
  }

  #bindParameters(statement: number, parameters: readonly SqlValue[]): void {
    const functions = this.#functions;
    // UTF-8 takes at most three bytes for each UTF-16 unit. An empty value needs an address too.
    let maxByteCount = 1;
    for (const value of parameters) {
      maxByteCount += typeof value === "number" ? 0 : 3 * (value?.length ?? 0);
    }
    if (maxByteCount > this.#buffer.byteCount) {
      this.#resizeBuffer(maxByteCount);
    }
    const heap = this.sqlite.wasm.heap8u();
    let { address } = this.#buffer;
    parameters.forEach((value, index) => {
      if (typeof value === "string") {
        const byteCount = writeText(heap, address, value);
        functions.sqlite3_bind_text(statement, index + 1, address, byteCount, SQLITE_STATIC);
        address += byteCount;
      } else if (typeof value === "number") {
        const bind = (value | 0) === value ? "sqlite3_bind_int" : "sqlite3_bind_double";
        functions[bind](statement, index + 1, value);
      } else if (value) {
        heap.set(value, address);
        functions.sqlite3_bind_blob(statement, index + 1, address, value.length, SQLITE_STATIC);
        address += value.length;
      } else {
        functions.sqlite3_bind_null(statement, index + 1);
      }
    });
  }

  #readRow(statement: number): SqlValue[] {
    const functions = this.#functions;
    const { capi, wasm } = this.sqlite;
    const row: SqlValue[] = [];
    for (let index = 0; index < functions.sqlite3_column_count(statement); index++) {
      const type = functions.sqlite3_column_type(statement, index);
      if (type === capi.SQLITE_BLOB || type === capi.SQLITE_TEXT) {
        const address = functions.sqlite3_column_blob(statement, index);
        const endAddress = address + functions.sqlite3_column_bytes(statement, index);
        const bytes = wasm.heap8u().slice(address, endAddress);
        row.push(type === capi.SQLITE_TEXT ? decodeUtf8(bytes) : bytes);
      } else {
        row.push(
          type === capi.SQLITE_NULL ? null : functions.sqlite3_column_double(statement, index),
        );
      }
    }
    return row;
  }

  #callBinding<T>(call: () => T): T {
    try {
      return call();
    } catch (error) {
      const { readError } = this.#file;
      this.#file.readError = undefined;
      const { resultCode = ResultCode.ERROR } = error as { resultCode?: number };
      const cause = readError ?? error;
      throw new SqliteError(describeError(cause), readError ? ResultCode.IOERR_READ : resultCode, {
        cause,
      });
    }
  }
}

/** Returns the number of bytes. A call of `TextEncoder` costs more than a loop over an ID. */
function writeText(heap: Uint8Array, address: number, text: string): number {
  let allBits = 0;
  for (let index = 0; index < text.length; index++) {
    const code = text.charCodeAt(index);
    allBits |= heap[address + index] = code;
  }
  return allBits < 0x80 ? text.length : ENCODER.encodeInto(text, heap.subarray(address)).written;
}
