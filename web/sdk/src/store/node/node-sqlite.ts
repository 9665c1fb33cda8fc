import { DatabaseSync } from "@photostructure/sqlite";
import { describeError } from "../../model/errors.js";
import {
  ResultCode,
  SqliteError,
  type SqlDatabase,
  type SqlValue,
} from "../sqlite/sql-database.js";

type Connection = InstanceType<typeof DatabaseSync>;
type Statement = ReturnType<Connection["prepare"]>;

/** Where a statement names no schema, it means the main database, and not an attached one. */
const SCHEMA_POSITION =
  /\b(PRAGMA|CREATE (?:UNIQUE |VIRTUAL )?(?:TABLE|INDEX|TRIGGER|VIEW)|FROM(?= sqlite_schema)) /g;

/**
 * The binding has the interface of `node:sqlite`, which Node.js 20 lacks. Its `close` keeps the
 * files and their locks until the garbage collector has found each statement. So the file is
 * attached to an empty database in memory, and detaching closes it.
 */
export class NodeSqlite implements SqlDatabase {
  readonly #connection = new DatabaseSync(":memory:", { returnArrays: true });
  readonly #statements = new Map<string, Statement>();

  constructor(path: string) {
    callBinding(() => {
      // A table that is created in memory by mistake fails.
      this.#connection.exec("PRAGMA max_page_count = 1");
      this.#connection.prepare("ATTACH ? AS file").run(path);
    });
  }

  execute(sql: string): void {
    callBinding(() => this.#connection.exec(addSchemaName(sql)));
  }

  run(sql: string, ...parameters: SqlValue[]): void {
    callBinding(() => this.#prepare(sql).run(...parameters));
  }

  query<Row extends SqlValue[]>(sql: string, ...parameters: SqlValue[]): Row[] {
    return callBinding(() => this.#prepare(sql).all(...parameters) as Row[]);
  }

  close(): void {
    if (this.#connection.isOpen) {
      callBinding(() => {
        this.#connection.exec(`${this.#connection.isTransaction ? "ROLLBACK;" : ""} DETACH file`);
        this.#connection.close();
      });
    }
  }

  #prepare(sql: string): Statement {
    let statement = this.#statements.get(sql);
    if (!statement) {
      statement = this.#connection.prepare(addSchemaName(sql));
      this.#statements.set(sql, statement);
    }
    return statement;
  }
}

function addSchemaName(sql: string): string {
  return sql.replace(SCHEMA_POSITION, "$1 file.");
}

function callBinding<T>(call: () => T): T {
  try {
    return call();
  } catch (cause) {
    const { sqliteExtendedCode = ResultCode.UNKNOWN } = cause as { sqliteExtendedCode?: number };
    throw new SqliteError(describeError(cause), sqliteExtendedCode, { cause });
  }
}
