import { SyncFrameSchema, type MissingValue } from "../generated/nomadtree/v1/api_pb.js";
import type { Upload } from "../state/sync-state.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { LinkError, ServerError, streamFrames, type Call } from "./connection.js";

/**
 * The rest of a sync whose store has no space for verdicts. It sends the pending entries all the
 * same. They stay pending, and the server repeats their verdicts to a later sync.
 */
export class UnstoredUpload {
  /** @param failure what the sync reports once all `entries` have been decided */
  constructor(
    private readonly homeKey: bigint,
    private readonly entries: OutboxEntry[],
    private readonly failure: unknown,
  ) {}

  /** Returns `upload` with the next entries: at most `maxBytes`, or a single one. */
  selectNext({ request }: Upload, maxBytes: number): Upload {
    if (this.entries.length === 0 || request.homeKey !== this.homeKey) {
      throw this.failure;
    }
    let byteCount = 0;
    const entries = this.entries.filter(
      ({ bytes }, index) => (byteCount += bytes.length) <= maxBytes || index === 0,
    );
    const resumeToken = new Uint8Array();
    return { request: { ...request, skipDownload: true, resumeToken }, entries, isLast: false };
  }

  /**
   * Returns the value that the cluster needs before it decides the entries, if there is one.
   *
   * @param onIgnored is called before it throws for a reply without a verdict
   */
  async sendRequest(
    call: Call,
    body: Uint8Array,
    onIgnored: () => void,
  ): Promise<MissingValue | undefined> {
    const formerCount = this.entries.length;
    for await (const { kind } of streamFrames(call, "/v1/sync", body, SyncFrameSchema)) {
      if (kind.case === "error") {
        throw new ServerError(kind.value);
      }
      if (kind.case === "missingValue") {
        return kind.value;
      }
      this.entries.splice(0, kind.case === "verdicts" ? kind.value.verdicts.length : 0);
    }
    if (this.entries.length === formerCount) {
      onIgnored();
      throw new LinkError("the reply has no verdict");
    }
    return undefined;
  }
}
