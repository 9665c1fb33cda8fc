package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.server.rpc.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tests that every {@link ObjectStore} passes. */
abstract class ObjectStoreContract {
  static final ByteString FIRST = ByteString.copyFromUtf8("first");
  static final ByteString SECOND = ByteString.copyFromUtf8("second");

  ObjectStore store;

  abstract ObjectStore openEmptyStore() throws IOException;

  @BeforeEach
  void openStore() throws IOException {
    store = openEmptyStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void replacesAndDeletesObject() {
    assertThat(store.getObject("a/b").join()).isEmpty();
    store.putObject("a/b", FIRST).join();
    store.putObject("a/b", SECOND).join();
    assertThat(store.getObject("a/b").join()).contains(SECOND);
    assertThat(store.hasObject("a/b").join()).isTrue();
    store.deleteObject("a/b").join();
    assertThat(store.hasObject("a/b").join()).isFalse();
    store.deleteObject("a/b").join();
    assertThat(store.getObject("a/b").join()).isEmpty();
  }

  @Test
  void storesEmptyAndLargeObjects() {
    byte[] large = new byte[20 << 20];
    new Random(1).nextBytes(large);
    for (ByteString content : List.of(ByteString.EMPTY, ByteString.copyFrom(large))) {
      store.putObject("a", content).join();
      assertThat(store.getObject("a").join().orElseThrow().equals(content)).isTrue();
    }
  }

  @Test
  void letsOneOfConcurrentWritersCreateObject() {
    for (int round = 0; round < 2; round++) {
      String name = "manifests/" + round + "/next";
      List<Boolean> results =
          Futures.collect(
                  IntStream.range(0, 4)
                      .mapToObj(i -> store.putObjectIfAbsent(name, ByteString.copyFromUtf8("" + i)))
                      .toList())
              .join();
      assertThat(results).containsOnlyOnce(true);
      assertThat(store.getObject(name).join())
          .contains(ByteString.copyFromUtf8("" + results.indexOf(true)));
    }
  }

  @Test
  void listsObjectsAndDirectoriesThatHaveObjects() {
    for (String name : List.of("a/2", "a/10", "a/b/c/1", "a/b/c/2", "a/d/1", "ab", "a/b-1")) {
      store.putObject(name, FIRST).join();
    }
    store.deleteObject("a/d/1").join();
    assertThat(store.listDirectory("").join()).containsExactly("a/", "ab");
    assertThat(store.listDirectory("a/").join()).containsExactly("a/10", "a/2", "a/b-1", "a/b/");
    assertThat(store.listDirectory("a/d/").join()).isEmpty();
  }

  @Test
  void listsMoreObjectsThanOneS3ReplyHolds() {
    List<String> names = IntStream.range(1000, 2010).mapToObj(i -> "many/" + i).toList();
    Futures.collect(names.stream().map(name -> store.putObject(name, FIRST)).toList()).join();
    assertThat(store.listDirectory("many/").join()).isEqualTo(names);
  }

  @Test
  void passesProbeRepeatedly() {
    assertThat(ObjectStores.probeStore(store).thenCompose(_ -> ObjectStores.probeStore(store)))
        .succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void refusesNameOutsideStore() {
    for (String name : List.of("../a", "/a", "a//b", "a/", "")) {
      assertThatThrownBy(() -> store.getObject(name)).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
