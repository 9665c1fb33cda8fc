package io.nomadtree.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.api.JsonEndpoint;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.office.BackOffice;
import io.nomadtree.server.office.OfficeRuntime;
import io.nomadtree.server.runtime.Cancellation;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.sync.NodeCore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The JSON endpoints of one simulated process. Their virtual threads are tasks of that process, so
 * a request that blocks returns to the simulation, and continues in the order that the seed gives.
 */
final class SimulatedOffice {
  private final Executor executor;
  private final List<JsonEndpoint> endpoints;

  SimulatedOffice(SimulatedProcess process, NodeCore core) {
    Scheduler scheduler = process.createScheduler("office");
    Thread.Builder threads = createThreadBuilder(scheduler);
    executor = threads::start;
    OfficeRuntime runtime =
        new OfficeRuntime(
            executor,
            new Random(process.nextRandomLong()),
            () -> TimeUnit.MILLISECONDS.toNanos(process.getMonotonicMillis()),
            /* maxThreadCount= */ () -> 4);
    endpoints =
        new BackOffice(
                runtime, core, core.getReadServices(), core.getNotices(), core.getArchiveGate())
            .listEndpoints();
  }

  /** Sends an administrator's request. The result stays incomplete if the process ends. */
  CompletableFuture<JsonNode> call(String route, String request) {
    return call(route, request, new Cancellation());
  }

  CompletableFuture<JsonNode> call(String route, String request, Cancellation cancellation) {
    JsonEndpoint endpoint =
        endpoints.stream().filter(each -> each.route().equals(route)).findFirst().orElseThrow();
    return CompletableFuture.supplyAsync(
        () -> handleRequest(endpoint, request, cancellation), executor);
  }

  private static JsonNode handleRequest(
      JsonEndpoint endpoint, String request, Cancellation cancellation) {
    try {
      Arguments arguments =
          new Arguments(Json.parse(request.getBytes(StandardCharsets.UTF_8)), "the request");
      // Parts of a reply are produced only while it is written.
      ByteArrayOutputStream reply = new ByteArrayOutputStream();
      Json.write(
          endpoint.handler().handle(SimulatedCluster.OPERATOR, arguments, _ -> {}, cancellation),
          reply);
      return Json.parse(reply.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The JDK has no public way to give virtual threads a scheduler. */
  private static Thread.Builder createThreadBuilder(Executor scheduler) {
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK's builder of virtual threads takes no scheduler", e);
    }
  }
}
