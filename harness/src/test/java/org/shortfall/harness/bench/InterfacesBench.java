package org.shortfall.harness.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;

/**
 * Times Java reads, HTTP inputs and the HTTP stream at site a of an empty local cluster, and checks every reply. Run it
 * with {@code java -cp 'cli/target/lib/*' THIS_FILE CLUSTER_FOLDER ACCOUNTS SEED}.
 */
final class InterfacesBench {
    private static final int SUBSCRIBERS = 4;
    private static final long STEP_NS = 1_000_000_000L;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong fillSequence = new AtomicLong();
    private final ClusterFolder folder;
    private final List<String> accounts;
    private final Random random;
    private long feedSequence;

    private InterfacesBench(ClusterFolder folder, int accountCount, long seed) {
        this.folder = folder;
        accounts = IntStream.range(0, accountCount).mapToObj(i -> "A" + i).toList();
        random = new Random(seed);
    }

    public static void main(String[] arguments) throws Exception {
        var bench = new InterfacesBench(
                ClusterFolder.open(Path.of(arguments[0])),
                Integer.parseInt(arguments[1]),
                Long.parseLong(arguments[2]));
        try (ShortfallClient client =
                ShortfallClient.open(ClientOptions.of(bench.folder, "a", bench.folder.adminToken()))) {
            bench.load(client);
            bench.timeReads(client);
            bench.timeStream();
            bench.timeInputs();
        } finally {
            bench.threads.shutdownNow();
            bench.http.shutdownNow();
        }
    }

    /** Each account holds one share at 100. A third owe 70, and so are in shortfall at 80. */
    private void load(ShortfallClient client) {
        client.submitAll(IntStream.range(0, accounts.size() / 2)
                        .mapToObj(i -> Instrument.stock("S" + i, 100 * Decimals.ONE))
                        .toList())
                .join();
        client.submitAll(IntStream.range(0, accounts.size())
                        .mapToObj(
                                i -> Account.complete("A" + i, Method.RULES, BigDecimal.valueOf(i % 3 == 0 ? -70 : 0)))
                        .toList())
                .join();
        client.submitAll(accounts.stream()
                        .map(account -> new OpeningPosition(account, "", "S0", 1))
                        .toList())
                .join();
    }

    private void timeReads(ShortfallClient client) throws Exception {
        for (int batch : new int[] {10_000, 100, 1}) {
            for (int callers : new int[] {1, 16}) {
                rate("Java reads", batch, callers, () -> read(client, batch));
            }
        }
    }

    private Void read(ShortfallClient client, int count) {
        Random own = new Random(random.nextLong());
        int[] wanted = own.ints(count, 0, accounts.size()).toArray();
        CompletableFuture<Void> done = new CompletableFuture<>();
        client.readAll(IntStream.of(wanted).mapToObj(accounts::get).toList(), new Handler<>() {
            private int answered;

            @Override
            public void onResult(int index, Optional<Answer> answer) {
                if (answer.orElseThrow().margin().equity().intValue() != (wanted[index] % 3 == 0 ? 30 : 100)) {
                    done.completeExceptionally(new IllegalStateException("wrong answer " + answer));
                } else if (++answered == count) {
                    done.complete(null);
                }
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                done.completeExceptionally(failure);
            }
        });
        return done.join();
    }

    private void timeStream() throws Exception {
        int crossings = Math.ceilDiv(accounts.size(), 3);
        publish(1, _ -> tick(0, 100));
        String resumeAt = "";
        for (int round = 0; round < 6; round++) {
            String event = round % 2 == 0 ? "enter" : "leave";
            int price = round % 2 == 0 ? 80 : 100;
            CountDownLatch listed = new CountDownLatch(SUBSCRIBERS);
            List<Future<String>> subscribers = new ArrayList<>();
            for (int i = 0; i < SUBSCRIBERS; i++) {
                subscribers.add(threads.submit(() -> follow("", listed, event, crossings)));
            }
            listed.await();
            long startNs = System.nanoTime();
            publish(1, _ -> tick(0, price));
            for (Future<String> subscriber : subscribers) {
                resumeAt = subscriber.get();
            }
            long heardNs = System.nanoTime();
            follow(resumeAt, listed, event, crossings);
            System.out.printf(
                    "%d crossings: %d subscribers in %d ms, resumed in %d ms%n",
                    crossings, SUBSCRIBERS, (heardNs - startNs) / 1_000_000, (System.nanoTime() - heardNs) / 1_000_000);
        }
    }

    /** Waits for so many events of one type. Returns the id of the list that came before them. */
    private String follow(String resumeAt, CountDownLatch listed, String event, int count) throws Exception {
        HttpRequest request = request("/v1/shortfalls/stream")
                .header("Last-Event-ID", resumeAt)
                .build();
        try (Stream<String> body =
                http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            String wanted = "event: " + event;
            String listId = "";
            String previous = "";
            Iterator<String> lines = body.iterator();
            for (int heard = 0; heard < count; ) {
                String line = lines.next();
                if (line.equals("event: list")) {
                    listId = previous.substring("id: ".length());
                    listed.countDown();
                }
                heard += line.equals(wanted) ? 1 : 0;
                previous = line;
            }
            return listId;
        }
    }

    private void timeInputs() throws Exception {
        for (int batch : new int[] {5_000, 100, 1}) {
            rate("HTTP fills", batch, 16, () -> {
                String reply = post("/v1/fills", rows(batch, _ -> fill()));
                if (reply.split("\"saved\"", -1).length != batch + 1) {
                    throw new IllegalStateException("not all were saved: " + reply);
                }
                return reply;
            });
        }
        for (int batch : new int[] {5_000, 100, 1}) {
            rate("HTTP ticks", batch, 1, () -> {
                String time = Instant.now().toString();
                return publish(batch, _ -> tick(1 + random.nextInt(accounts.size() / 2 - 1), 101, time));
            });
        }
    }

    private String fill() {
        long sequence = fillSequence.incrementAndGet();
        return "{\"source\":\"v\",\"sequence\":" + sequence + ",\"account\":\"A" + sequence * 7919 % accounts.size()
                + "\",\"instrument\":\"S1\",\"quantity\":1,\"price\":\"100.25\"}";
    }

    private static String tick(int instrument, int price) {
        return tick(instrument, price, Instant.now().toString());
    }

    private static String tick(int instrument, int price, String time) {
        return "{\"instrument\":\"S" + instrument + "\",\"price\":\"" + price + "\",\"time\":\"" + time + "\"}";
    }

    private String publish(int count, IntFunction<String> tick) throws InterruptedException {
        String ticks = rows(count, tick);
        feedSequence++;
        return post(
                "/v1/prices",
                "{\"feed\":\"main\",\"sequence\":%d,\"image\":%b,\"time\":\"%s\",\"ticks\":%s}"
                        .formatted(feedSequence, feedSequence == 1, Instant.now(), ticks));
    }

    private static String rows(int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining(",", "[", "]"));
    }

    private String post(String path, String body) throws InterruptedException {
        try {
            HttpResponse<String> reply = http.send(
                    request(path)
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            if (reply.statusCode() != 200) {
                throw new IllegalStateException(path + " replied " + reply.statusCode() + " " + reply.body());
            }
            return reply.body();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HttpRequest.Builder request(String path) {
        String url = folder.config().url(folder.config().nodes().getFirst());
        return HttpRequest.newBuilder(URI.create(url + path)).header("Authorization", "Bearer " + folder.adminToken());
    }

    /** Each caller waits for one reply before its next call. The first of two rounds only warms up. */
    private void rate(String what, int batch, int callers, Callable<?> call) throws Exception {
        callsPerSecond(callers, call);
        System.out.printf(
                "%s, %d callers of %d: %.0f/s%n", what, callers, batch, batch * callsPerSecond(callers, call));
    }

    private double callsPerSecond(int callers, Callable<?> call) throws Exception {
        long startNs = System.nanoTime();
        Callable<Integer> caller = () -> {
            int calls = 0;
            for (; System.nanoTime() - startNs < STEP_NS; calls++) {
                call.call();
            }
            return calls;
        };
        long calls = 0;
        for (Future<Integer> count :
                threads.invokeAll(Stream.generate(() -> caller).limit(callers).toList())) {
            calls += count.get();
        }
        return calls * 1e9 / (System.nanoTime() - startNs);
    }
}
