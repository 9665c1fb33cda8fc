package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Arguments;
import java.util.function.Consumer;

/**
 * A route whose body or reply is plain bytes. The {@link ApiDescription} declares its parameters,
 * which come from the query.
 *
 * @param route the method and the path
 * @param mediaType of a successful reply
 */
public record ByteEndpoint(String route, String mediaType, Handler handler) {
  /** Checks authorization. It runs on a virtual thread of its own, and may block. */
  public interface Handler {
    /** Returns the last part of the reply, which is small unless it has opened {@code parts}. */
    ByteString handle(Principal principal, Arguments query, ByteString body, PartStream parts);
  }

  /** The parts of a large reply. */
  public interface PartStream {
    /**
     * Reserves the heap of one part until the reply ends, or throws {@code OVERLOADED}. The result
     * sends a part before the last, and blocks while the client does not read. A failure after that
     * closes the connection.
     */
    Consumer<ByteString> open(int maxPartBytes);
  }
}
