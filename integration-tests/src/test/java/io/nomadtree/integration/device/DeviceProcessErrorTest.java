package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.SaveOutcomeUnknownException;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeviceProcessErrorTest {
  @Test
  void reportsTheIdOfASaveWhoseOutcomeIsUnknown() {
    TransactionId id = TransactionIds.create(1, 2);
    MemoryStore memory = new MemoryStore();
    InvocationHandler failingWrites =
        (_, method, arguments) -> {
          if (method.getName().equals("writeEntries")) {
            throw new SaveOutcomeUnknownException(List.of(id), new StoreException("EIO", null));
          }
          return method.invoke(memory, arguments);
        };
    Class<?>[] interfaces = {DeviceStore.class};
    DeviceStore store =
        (DeviceStore)
            Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, failingWrites);

    try (JsonDevice rep = new JsonDevice(Device.open(store, ClientOptions.of(List.of(), "")), "")) {
      JsonNode reply = rep.send(JsonDevice.formatTransaction("{'op':'insert','parent':'/'}"));

      assertThat(reply.at("/error/code").asText()).isEqualTo("SAVE_OUTCOME_UNKNOWN");
      assertThat(reply.at("/error/transactions/0").asText()).isEqualTo(TransactionIds.format(id));
    }
  }
}
