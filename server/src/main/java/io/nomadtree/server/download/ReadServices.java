package io.nomadtree.server.download;

import io.nomadtree.server.rpc.ShardRouter;
import java.util.concurrent.Executor;

/** What downloads and snapshot reads use on the node that accepted the request. */
public record ReadServices(
    ShardRouter router,
    ClusterClock clock,
    TokenSigner signer,
    PageCache pages,
    Executor executor) {}
