package io.nomadtree.server.api;

import java.util.List;

/**
 * What a node serves besides the requests of its {@code NodeService}.
 *
 * @param cors the web pages on other origins that may call any route
 */
public record Routes(
    List<Endpoint<?>> endpoints,
    List<JsonEndpoint> jsonEndpoints,
    List<ByteEndpoint> byteEndpoints,
    WatchHandler watchHandler,
    PeerFailureProbe.Detector failureDetector,
    CorsPolicy cors) {}
