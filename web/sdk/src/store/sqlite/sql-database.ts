export type SqlValue = string | number | Uint8Array | null;

/** A synchronous connection to SQLite, over the binding of one platform. It throws `SqliteError`s. */
export interface SqlDatabase {
  /** Runs statements without parameters. */
  execute(sql: string): void;

  /** Runs one statement, and keeps it prepared. */
  run(sql: string, ...parameters: SqlValue[]): void;

  /** As `run`, and returns the rows. */
  query<Row extends SqlValue[]>(sql: string, ...parameters: SqlValue[]): Row[];

  /** Rolls back an open transaction. */
  close(): void;
}

/** The codes of https://sqlite.org/rescode.html that the store tells apart. */
export const ResultCode = {
  /** Not a code of SQLite: the binding has not reported one. */
  UNKNOWN: 0,
  ERROR: 1,
  BUSY: 5,
  READONLY: 8,
  IOERR: 10,
  CORRUPT: 11,
  FULL: 13,
  NOTADB: 26,
  IOERR_READ: 266,
  IOERR_SHMSIZE: 4874,
  IOERR_CORRUPTFS: 8458,
} as const;

export class SqliteError extends Error {
  override readonly name = "SqliteError";

  /** @param resultCode the extended code, if the binding reports it */
  constructor(
    message: string,
    readonly resultCode: number,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }

  hasCode(...codes: number[]): boolean {
    return codes.includes(this.resultCode) || codes.includes(this.resultCode & 0xff);
  }

  get isOutOfSpace(): boolean {
    return this.hasCode(ResultCode.FULL, ResultCode.IOERR_SHMSIZE);
  }

  get isDamage(): boolean {
    const { CORRUPT, NOTADB, IOERR_READ, IOERR_CORRUPTFS } = ResultCode;
    return this.hasCode(CORRUPT, NOTADB, IOERR_READ, IOERR_CORRUPTFS);
  }
}
