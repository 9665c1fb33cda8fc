import {
  create,
  toBinary,
  type DescMessage,
  type MessageInitShape,
  type MessageShape,
} from "@bufbuild/protobuf";
import { AttachmentTransfer } from "./attachments/attachment-transfer.js";
import { parseAttachment, type Attachment } from "./attachments/attachment.js";
import * as api from "./generated/nomadtree/v1/api_pb.js";
import * as query from "./generated/nomadtree/v1/query_pb.js";
import * as wire from "./generated/nomadtree/v1/transaction_pb.js";
import { NodeSchema, type Node } from "./generated/nomadtree/v1/tree_pb.js";
import { NomadtreeError } from "./model/errors.js";
import * as ids from "./model/ids.js";
import type {
  CommittedOperation,
  EarlierAttempt,
  Refusal,
  Transaction,
  Verdict,
} from "./model/transaction.js";
import { toValue, type ValueInput } from "./model/values.js";
import { sendRequest } from "./sync/connection.js";
import {
  createEndpoint,
  Failover,
  type ClientOptions,
  type RequestOptions,
} from "./sync/failover.js";
import { TreeNode } from "./view/tree-node.js";
import type { NodeAddress } from "./view/tree-reader.js";
import { decodeForeignTransaction, decodeRedirects } from "./wire/transaction-codec.js";
import {
  decodeFields,
  decodeNodeId,
  decodeTransactionId,
  encodeNodeId,
  encodeTransactionId,
  encodeValue,
} from "./wire/value-codec.js";
import { decodeCommitted, decodeVerdict } from "./wire/verdict-codec.js";

export interface ReadOptions extends RequestOptions {
  /** The default covers every acknowledged commit. */
  readonly at?: ids.Timestamp;
  /** The number of levels below the node. The default is all. */
  readonly depth?: number;
  readonly pageSize?: number;
}

/** A node of a snapshot. `validTo` is the commit timestamp that ended it later. */
export type SnapshotNode = TreeNode & {
  readonly validTo: ids.Timestamp | undefined;
  /** Whether a later erasure has removed its name and all its fields. */
  readonly isErased: boolean;
  /** The fields that a later erasure has removed. */
  readonly erasedFields: readonly string[];
};

export interface SnapshotPage {
  readonly timestamp: ids.Timestamp;
  /** In pre-order. The first page is empty if the node does not exist. */
  readonly nodes: readonly SnapshotNode[];
}

/** The condition is `equals`, or `prefix`, or one or both of the inclusive `min` and `max`. */
export interface IndexQuery extends RequestOptions {
  /** One value, or several of which any matches. */
  readonly equals?: ValueInput | readonly ValueInput[];
  readonly prefix?: string;
  readonly min?: ValueInput;
  readonly max?: ValueInput;
  /** Only nodes in this subtree. */
  readonly path?: `/${string}`;
  /** The default covers every acknowledged commit. */
  readonly at?: ids.Timestamp;
  readonly pageSize?: number;
}

export interface IndexMatch {
  /** Its `carriesFields` is false if it has only the exposed fields, or over 1 MiB of them. */
  readonly node: TreeNode;
  readonly path: string;
  /** The token has no read grant on the node. */
  readonly isExposed: boolean;
}

export interface IndexPage {
  readonly timestamp: ids.Timestamp;
  /** By value. Any page can be short or empty. */
  readonly matches: readonly IndexMatch[];
}

/** The conditions that are set must all hold. */
export interface TransactionFilter extends RequestOptions {
  readonly id?: ids.TransactionId;
  readonly businessKey?: string;
  readonly author?: string;
  readonly unresolvedOnly?: boolean;
  readonly recordedGrantsOnly?: boolean;
  /** Only verdicts with a higher timestamp. */
  readonly after?: ids.Timestamp;
}

export interface TransactionRecord {
  readonly transaction: Transaction;
  readonly verdict: Verdict;
  readonly author: string;
  /** Only with `unresolvedOnly`, which lists first attempts: the newest failed retry. */
  readonly latestAttempt: TransactionRecord | undefined;
  /** In a `latestAttempt`: the attempts before it, oldest first. */
  readonly earlierAttempts: readonly EarlierAttempt[];
  /** Only with `unresolvedOnly`, in the latest attempt. See `Refusal`. */
  readonly dependencyRedirects: Refusal["dependencyRedirects"];
  readonly resolution: { resolvedBy: CommittedOperation; dismissed: boolean } | undefined;
}

/**
 * Online requests: snapshot reads, and the administrator's queries. Each request fails over between
 * nodes, and throws `UNAVAILABLE` when its timeout expires.
 */
export class ServerClient {
  constructor(
    options: ClientOptions,
    private readonly endpoint = createEndpoint(options),
  ) {}

  /** Reads a subtree in pages of one snapshot. The timeout applies to each page. */
  async *readPages(address: NodeAddress, options: ReadOptions = {}): AsyncGenerator<SnapshotPage> {
    const request = create(api.ReadRequestSchema, {
      target: address.startsWith("/")
        ? { case: "path", value: address }
        : { case: "node", value: encodeNodeId(ids.parseNodeId(address)) },
      timestamp: options.at && ids.parseKey(ids.parseTimestamp(options.at)),
      depth: options.depth,
      maxNodeCount: options.pageSize,
      marksErasures: options.at !== undefined,
    });
    let earlierFields: Node["fields"] = [];
    do {
      const page = await this.#send(
        "/v1/read",
        encodeRequest(api.ReadRequestSchema, request),
        api.ReadResponseSchema,
        options,
      );
      const nodes = [];
      for (const part of page.nodes) {
        const fields = earlierFields.concat(part.fields);
        earlierFields = part.hasMoreFields ? fields : [];
        if (!part.hasMoreFields) {
          nodes.push(decodeNode({ ...part, fields }, options.depth === undefined));
        }
      }
      yield { timestamp: ids.toTimestamp(page.timestamp), nodes };
      request.pageToken = page.nextPageToken;
    } while (request.pageToken.length > 0);
  }

  /** Reads all pages of a subtree, in pre-order. The list is empty if the node does not exist. */
  async readSubtree(address: NodeAddress, options?: ReadOptions): Promise<SnapshotNode[]> {
    const pages = [];
    for await (const page of this.readPages(address, options)) {
      pages.push(page.nodes);
    }
    return pages.flat();
  }

  /** Reads the matches in a server index, in pages of one snapshot. */
  async *queryIndexPages(index: string, options: IndexQuery): AsyncGenerator<IndexPage> {
    const { equals, prefix, min, max, path, at } = options;
    const encodeInput = (input: unknown) => encodeValue(toValue(input));
    const request = create(query.QueryRequestSchema, {
      index,
      equals: equals === undefined ? [] : [equals].flat().map(encodeInput),
      prefix,
      min: min === undefined ? undefined : encodeInput(min),
      max: max === undefined ? undefined : encodeInput(max),
      path,
      timestamp: at && ids.parseKey(ids.parseTimestamp(at)),
      maxMatchCount: options.pageSize,
    });
    do {
      const body = encodeRequest(query.QueryRequestSchema, request);
      const page = await this.#send("/v1/query", body, query.QueryResponseSchema, options);
      yield { timestamp: ids.toTimestamp(page.timestamp), matches: page.matches.map(decodeMatch) };
      request.pageToken = page.nextPageToken;
    } while (request.pageToken.length > 0);
  }

  /** Reads all matches in a server index at one snapshot, ordered by value. */
  async queryIndex(index: string, options: IndexQuery): Promise<IndexMatch[]> {
    const pages = [];
    for await (const page of this.queryIndexPages(index, options)) {
      pages.push(page.matches);
    }
    return pages.flat();
  }

  /** Returns the node that is at `path` now, or throws `NOT_FOUND`. */
  async resolvePath(path: `/${string}`, options?: RequestOptions): Promise<ids.NodeId> {
    const [node] = await this.readSubtree(path, { ...options, depth: 0 });
    if (!node) {
      throw new NomadtreeError("NOT_FOUND", `path ${path} does not exist`);
    }
    return node.id;
  }

  /**
   * Downloads the content, and checks its hash. The timeout applies to each part. `NOT_FOUND` means
   * that the content has not been uploaded yet, or has been erased.
   */
  async downloadAttachment(
    attachment: Attachment | string,
    options: RequestOptions = {},
  ): Promise<Uint8Array<ArrayBuffer>> {
    return new AttachmentTransfer(this.endpoint).download(parseAttachment(attachment), options);
  }

  /** Returns the ID of the shard that stores `node`. */
  async locate(node: ids.NodeId, options: RequestOptions = {}): Promise<number> {
    const body = encodeRequest(api.LocateRequestSchema, {
      node: encodeNodeId(ids.parseNodeId(node)),
    });
    return (await this.#send("/v1/locate", body, api.LocateResponseSchema, options)).shardId;
  }

  /** Yields the matching transactions, by verdict timestamp. For administrators. */
  async *findTransactions(filter: TransactionFilter): AsyncGenerator<TransactionRecord> {
    const { id, businessKey, author, unresolvedOnly, recordedGrantsOnly, after } = filter;
    const transaction = id && encodeTransactionId(ids.parseTransactionId(id));
    const conditions = { transaction, businessKey, author, unresolvedOnly, recordedGrantsOnly };
    let afterTimestamp: bigint | undefined = ids.parseKey(after ?? ids.ZERO_TIMESTAMP);
    while (afterTimestamp !== undefined) {
      const page: api.FindTransactionsResponse = await this.#send(
        "/v1/transactions/find",
        encodeRequest(api.FindTransactionsRequestSchema, {
          ...conditions,
          afterTimestamp,
          withDependencyRedirects: true,
        }),
        api.FindTransactionsResponseSchema,
        filter,
      );
      yield* page.records.map(decodeRecord);
      afterTimestamp = page.hasMore ? page.records.at(-1)?.verdict?.timestamp : undefined;
    }
  }

  /** Returns the latest attempts of unresolved work of any device, for `Device.retry`. For administrators. */
  async findRefusals(filter: TransactionFilter = {}): Promise<Refusal[]> {
    const refusals = [];
    for await (const record of this.findTransactions({
      ...filter,
      unresolvedOnly: true,
    })) {
      const { transaction, verdict, earlierAttempts, dependencyRedirects } =
        record.latestAttempt ?? record;
      if (verdict.status !== "committed") {
        refusals.push({ transaction, verdict, earlierAttempts, dependencyRedirects });
      }
    }
    return refusals;
  }

  /** Describes the replicas of the node that answers. For administrators. */
  getStatus(options: RequestOptions = {}): Promise<api.StatusResponse> {
    return this.#send("/v1/status", new Uint8Array(), api.StatusResponseSchema, options);
  }

  async #send<Desc extends DescMessage>(
    path: string,
    body: Uint8Array,
    replySchema: Desc,
    options: RequestOptions,
  ): Promise<MessageShape<Desc>> {
    const failover = new Failover(this.endpoint);
    const reply = await failover.run((call) => sendRequest(call, path, body, replySchema), options);
    if (reply === undefined) {
      throw new NomadtreeError(
        "UNAVAILABLE",
        `no node answered ${path} in time; last failure: ${failover.lastFailure ?? "none"}`,
      );
    }
    return reply;
  }
}

function encodeRequest<Desc extends DescMessage>(schema: Desc, request: MessageInitShape<Desc>) {
  return toBinary(schema, create(schema, request));
}

function decodeMatch({ node = create(NodeSchema), path, isExposed }: query.QueryMatch): IndexMatch {
  return { node: decodeNode(node, false, !isExposed && !node.hasMoreFields), path, isExposed };
}

function decodeNode(
  message: Node,
  carriesAllChildren: boolean,
  carriesFields = true,
): SnapshotNode {
  const node = new TreeNode(
    decodeNodeId(message.id),
    message.parent.length > 0 ? decodeNodeId(message.parent) : undefined,
    message.name,
    message.validFrom ? ids.toTimestamp(message.validFrom) : undefined,
    decodeFields(message.fields),
    carriesFields,
    carriesAllChildren,
  );
  return Object.assign(node, {
    isErased: message.isErased,
    erasedFields: message.erasedFields,
    validTo: message.validTo ? ids.toTimestamp(message.validTo) : undefined,
  });
}

function decodeRecord(record: wire.TransactionRecord): TransactionRecord {
  const { transaction, verdict, author, resolution, latestAttempt } = record;
  return {
    transaction: decodeForeignTransaction(transaction ?? create(wire.TransactionSchema)),
    verdict: decodeVerdict(verdict ?? create(wire.VerdictSchema)),
    author,
    latestAttempt: latestAttempt && decodeRecord(latestAttempt),
    earlierAttempts: record.earlierAttempts.map((attempt) => ({
      transaction: decodeTransactionId(attempt.transaction),
      timestamp: ids.toTimestamp(attempt.timestamp),
      dependsOn: attempt.dependsOn && decodeTransactionId(attempt.dependsOn),
    })),
    dependencyRedirects: decodeRedirects(record.dependencyRedirects),
    resolution: resolution && {
      resolvedBy: decodeCommitted(resolution.resolvedBy),
      dismissed: resolution.dismissed,
    },
  };
}
