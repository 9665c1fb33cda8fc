package io.nomadtree.simulator.demo;

import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.wholesale.RuleInstaller;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The data and the users of the example rep app in web/app. */
final class RepAppDemo {
  static final List<String> REP_NAMES = List.of("ana", "ben");

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(30);

  private record Account(String title, String city, String contact, String phone, int credit) {}

  private record Product(String title, String unit, String price, int available) {}

  private static final List<Account> ACCOUNTS =
      List.of(
          new Account("Alder Street Bakery", "Portland", "Maya Lindqvist", "555-0101", 4000),
          new Account("Brightwater Hotel", "Astoria", "Tomás Herrera", "555-0112", 18000),
          new Account("Café Solstice", "Eugene", "Priya Raman", "555-0123", 2500),
          new Account("Driftwood Diner", "Newport", "Sam O'Connell", "555-0134", 300),
          new Account("Evergreen School District", "Salem", "Grace Okafor", "555-0145", 25000),
          new Account("Finch & Fig Catering", "Bend", "Jonas Weber", "555-0156", 7500),
          new Account("Granite Peak Lodge", "Sisters", "Hana Kobayashi", "555-0167", 12000));

  private static final List<Product> PRODUCTS =
      List.of(
          new Product("Bread flour", "25 kg sack", "21.40", 420),
          new Product("Cane sugar", "10 kg sack", "14.95", 260),
          new Product("Espresso beans", "5 kg bag", "88.50", 75),
          new Product("Oat milk", "Case of 12", "29.88", 140),
          new Product("Olive oil", "5 l tin", "46.20", 90),
          new Product("Paper cups", "Box of 1,000", "62.00", 310),
          new Product("Vanilla pods", "Jar of 50", "119.99", 6));

  private RepAppDemo() {}

  /** Creates {@code /sales} with its accounts, products and stock, and adds its rules. */
  static void loadData(LocalCluster cluster) throws IOException, InterruptedException {
    ClientOptions options = ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken());
    try (Device device = Device.open(new MemoryStore(), options)) {
      device.transact(RepAppDemo::insertTree);
      SyncResult result = device.upload(TIMEOUT);
      if (!result.isComplete()
          || result.verdicts().getFirst().getStatus() != VerdictStatus.COMMITTED) {
        throw new IOException("the rep app's data did not commit: " + result);
      }
    }
    RuleInstaller.addRules(
        cluster.getEndpoint(), RuleInstaller.readResource(RepAppDemo.class, "sales-rules.json"));
  }

  /** Returns an address that signs in. Its token is in the fragment, which no server receives. */
  static String createSignInUrl(LocalCluster cluster, String repName) {
    Principal rep =
        new Principal(
            repName,
            false,
            List.of("/sales/products"),
            List.of("/sales/accounts"),
            List.of("/sales/stock"));
    String token = cluster.getTokenIssuer().issueToken(rep, TOKEN_LIFETIME);
    return cluster.getUrls().getFirst() + "/app/#token=" + token;
  }

  private static void insertTree(TransactionBuilder transaction) {
    NodeId sales = transaction.insert(NodeId.ROOT, "sales", Map.of(), Placement.SPREAD);
    NodeId accounts = transaction.insert(sales, "accounts", Map.of(), Placement.SPREAD);
    NodeId products = transaction.insert(sales, "products", Map.of(), Placement.SPREAD);
    NodeId stock = transaction.insert(sales, "stock", Map.of(), Placement.SPREAD);
    for (int index = 0; index < ACCOUNTS.size(); index++) {
      Account account = ACCOUNTS.get(index);
      Map<String, ?> fields =
          Map.of(
              "title", account.title(),
              "city", account.city(),
              "contact", account.contact(),
              "phone", account.phone(),
              "credit", account.credit());
      transaction.insert(accounts, "account" + (index + 1), fields, Placement.NEAR);
    }
    for (int index = 0; index < PRODUCTS.size(); index++) {
      Product product = PRODUCTS.get(index);
      String sku = "sku" + (index + 1);
      NodeId level = transaction.insert(stock, sku, Map.of("available", product.available()));
      Map<String, ?> fields =
          Map.of(
              "title", product.title(),
              "unit", product.unit(),
              "price", new BigDecimal(product.price()),
              "stock", NodeReference.live(level));
      transaction.insert(products, sku, fields);
    }
  }
}
