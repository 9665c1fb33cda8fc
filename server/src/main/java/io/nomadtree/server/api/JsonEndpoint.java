package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.runtime.Cancellation;
import java.util.function.LongConsumer;

/**
 * A route that takes and answers plain JSON. The {@link ApiDescription} declares its parameters,
 * which come from the query of a GET and from the body of a POST.
 *
 * @param route the method and the path, such as {@code GET /v1/tree}
 */
public record JsonEndpoint(String route, Handler handler) {
  /** Checks authorization. It runs on a virtual thread of its own, and may block. */
  public interface Handler {
    /**
     * Returns the reply, whose parts can be produced while it is written.
     *
     * @param memoryReserver raises the heap that is reserved for the reply to at least the given
     *     byte count, or throws {@code OVERLOADED}
     * @param cancellation is cancelled when the client has gone, and at the request's deadline
     */
    ObjectNode handle(
        Principal principal,
        Arguments request,
        LongConsumer memoryReserver,
        Cancellation cancellation);
  }
}
