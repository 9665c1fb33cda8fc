package io.nomadtree.client.connection;

import java.util.List;
import okhttp3.HttpUrl;

/**
 * Directs a device's syncs to the node that leads its home shard, if one of its URLs has that
 * address. Thread-safe.
 */
public final class HomeRouter {
  /**
   * After a failure has led to another node, an unreachable home costs one attempt in this time.
   */
  private static final long RETURN_DELAY_MILLIS = 600_000;

  private final ClientOptions options;
  private String lastAddress = "";
  private long lastSelectionMillis;

  public HomeRouter(ClientOptions options) {
    this.options = options;
  }

  /** {@code homeAddress} is the {@code home_address} of the last download, or empty. */
  public synchronized void selectNode(String homeAddress, Failover failover) {
    long nowMillis = options.clock().getMonotonicMillis();
    if (homeAddress.isEmpty()
        || (homeAddress.equals(lastAddress)
            && nowMillis - lastSelectionMillis < RETURN_DELAY_MILLIS)) {
      return;
    }
    lastAddress = homeAddress;
    lastSelectionMillis = nowMillis;
    List<String> urls = options.urls().get();
    int index = findUrlIndex(urls, homeAddress);
    if (index >= 0) {
      failover.selectUrl(index, urls.size());
    }
  }

  /** Returns the index of the first URL whose host and port are {@code address}, or -1. */
  public static int findUrlIndex(List<String> urls, String address) {
    for (int i = 0; i < urls.size(); i++) {
      HttpUrl url = HttpUrl.parse(urls.get(i));
      if (url != null && address.equalsIgnoreCase(url.host() + ":" + url.port())) {
        return i;
      }
    }
    return -1;
  }
}
