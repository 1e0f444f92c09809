import java.io.*;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.Duration;
import java.time.LocalDate;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.shortfall.client.*;
import org.shortfall.model.*;

/** Drives the Java client for the recorder: calls from standard input, two clock feeds, two subscribers and a flood. */
public class Bridge {
    static final long ONE = Decimals.ONE;
    static final int SINKS = 200;
    static final BlockingQueue<String> out = new LinkedBlockingQueue<>();
    static final AtomicLongArray sent = new AtomicLongArray(SINKS), acked = new AtomicLongArray(SINKS), seen = new AtomicLongArray(SINKS);
    static final AtomicLongArray ackedAt = new AtomicLongArray(9);
    static final Semaphore room = new Semaphore(20_000);
    static final AtomicLong resent = new AtomicLong();
    static volatile String muted = "";
    static volatile boolean flooding;

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        String secret = Files.readString(dir.resolve("admin.token")).trim();
        long t0 = Long.parseLong(args[1]);
        Map<String, ShortfallClient> clients = new TreeMap<>();
        for (String site : List.of("a", "b", "c"))
            clients.put(site, ShortfallClient.open(ClientOptions.of(dir, site, secret).withTimeout(Duration.ofSeconds(120))));
        ShortfallClient flood = ShortfallClient.open(ClientOptions.of(dir, "b", secret).withTimeout(Duration.ofSeconds(3)));
        daemon(() -> { while (true) System.out.println(out.take()); });
        Map<String, FeedPublisher> feeds = new TreeMap<>();
        clients.forEach((site, client) -> { feeds.put(site + "main", client.feed("main")); feeds.put(site + "aux", client.feed("aux")); });
        daemon(() -> {
            while (true) {
                long ms = (System.currentTimeMillis() - t0) / 5 * 5, ns = (t0 + ms) * 1_000_000;
                feeds.forEach((name, feed) -> {
                    if (muted.contains(name)) return;
                    feed.tick(name.endsWith("main") ? "CLK" : "CLK2", ms * ONE, ns);
                    if (name.endsWith("main")) feed.tick("WAVE", (80 + Math.abs(ms / 20 % 80 - 40)) * ONE, ns);
                    if (name.endsWith("main")) feed.tick("K", 2 * ONE, ns);
                    feed.completeTo(ns);
                });
                Thread.sleep(5);
            }
        });
        ShortfallClient subscriber = clients.get("a");
        subscriber.subscribe(StreamCursor.start(subscriber.cluster()), Consistency.CONFIRMED, event -> print("stream", event));
        subscriber.subscribe(event -> print("session", event));
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            ShortfallClient client = clients.get(w[1]);
            CompletableFuture<String> reply = switch (w[2]) {
                case "fill" -> client.submitAndRead(new Fill(w[3], n(w[4]), w[5], "", w[6], n(w[7]), n(w[8]) * ONE, n(w[9]) * 1_000_000)).thenApply(Bridge::json);
                case "cash" -> client.submitAndRead(new CashMovement(w[3], n(w[4]), w[5], new BigDecimal(w[6]), "USD", n(w[7]) * 1_000_000)).thenApply(Bridge::json);
                case "execution" -> client.submitAndRead(new Execution(new ExecutionId(w[3], LocalDate.parse(w[4]), w[5], w[6], n(w[8]) > 0 ? Side.BUY : Side.SELL), "", w[7], Math.abs(n(w[8])), n(w[9]) * ONE, n(w[10]) * 1_000_000)).thenApply(Bridge::json);
                case "list" -> client.shortfalls(0, 1000, Consistency.SESSION).thenApply(Seen::value).thenApply(p -> "{\"accounts\":%s,\"doubtful\":%s}".formatted(json(p.accounts()), json(p.doubtful())));
                case "override" -> client.submit(override(w[3], n(w[4]) * ONE)).thenApply(Bridge::json);
                case "release" -> client.submit(new PriceRelease(w[3], "ops", "test")).thenApply(Bridge::json);
                case "read" -> client.read(w[3]).thenApply(a -> json(a.orElseThrow()));
                case "mute" -> { muted = w[3]; yield CompletableFuture.completedFuture("{}"); }
                case "flood" -> { flooding = true; daemon(() -> flood(flood, n(w[3]))); yield CompletableFuture.completedFuture("{}"); }
                default -> CompletableFuture.supplyAsync(() -> {
                    flooding = false;
                    room.acquireUninterruptibly(20_000);
                    return "{\"acked\":" + acked + ",\"resent\":" + resent + "}";
                });
            };
            reply.whenComplete((_, failure) -> { if (failure != null) System.err.println(java.time.Instant.now() + " " + w[2] + " failed: " + failure); });
            reply.whenComplete((text, failure) -> out.add(w[0] + " " + (text != null ? text : String.valueOf(failure).contains("was held up") ? "{\"status\":\"overtaken\"}" : "null")));
        }
        System.exit(0);
    }

    static void print(String head, StreamEvent event) {
        switch (event) {
            case StreamEvent.Listed e -> out.add(head + " {\"type\":\"list\",\"shard\":%d,\"position\":%d,\"epoch\":%d,\"accounts\":%s,\"doubtful\":%s}".formatted(e.tag().shard(), e.tag().position(), e.tag().epoch(), json(e.accounts()), json(e.doubtful())));
            case StreamEvent.Changed e -> {
                e.accounts().forEach(a -> out.add(head + " {\"type\":\"" + (a.margin().inShortfall() ? "enter" : "leave") + "\"," + json(a).substring(1)));
                e.flagged().forEach(a -> out.add(head + " {\"type\":\"flag\"," + json(a).substring(1)));
            }
            case StreamEvent.Gap e -> out.add(head + " {\"type\":\"gap\",\"shard\":" + e.shard() + "}");
            case StreamEvent.Ended e -> out.add("bad \"the Java stream ended\"");
            default -> {}
        }
    }

    static PriceOverride override(String instrument, long price) {
        long nowNs = System.currentTimeMillis() * 1_000_000;
        return new PriceOverride(instrument, price, "ops", "test", nowNs).goodUntil(nowNs + TimeUnit.DAYS.toNanos(1));
    }

    static void flood(ShortfallClient client, long rate) throws Exception {
        long began = System.nanoTime();
        for (long next = 0; flooding; Thread.sleep(5)) {
            for (long due = (System.nanoTime() - began) / 1_000_000 * rate / 1000; flooding && next < due && room.tryAcquire(); next++) {
                int sink = (int) (next % SINKS);
                sent.incrementAndGet(sink);
                send(client, new Fill("flood", next, "SINK" + sink, "", "K", 1, ONE, System.currentTimeMillis() * 1_000_000), sink, false);
            }
        }
    }

    /** Each fill adds 1.00 to its sink's equity. */
    static void send(ShortfallClient client, Fill fill, int sink, boolean again) {
        long before = acked.get(sink);
        client.submitAndRead(fill).whenComplete((ack, failure) -> {
            if (failure != null) {
                resent.incrementAndGet();
                CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(() -> send(client, fill, sink, true));
                return;
            }
            long equity = ack.answer().margin().equity().longValue(), position = ack.answer().tag().position();
            boolean outcomeFits = ack.outcome() == Outcome.SAVED || ack.outcome() == Outcome.DUPLICATE && (again || ack.resent());
            if (!outcomeFits || equity <= before || equity > sent.get(sink) || position < seen.getAndSet(sink, position))
                out.add("bad \"flood: %s acked before %d, got %s\"".formatted(fill, before, ack));
            acked.incrementAndGet(sink);
            long nowMs = System.currentTimeMillis(), lastMs = ackedAt.getAndSet(ack.answer().tag().shard(), nowMs);
            if (lastMs > 0 && nowMs - lastMs > 300) out.add("stall " + (nowMs - lastMs));
            room.release();
        });
    }

    static String json(Ack ack) {
        return "{\"status\":\"%s\",\"token\":\"%s\",\"answer\":%s}".formatted(ack.outcome().name().toLowerCase(), ack.token(), ack.answer() == null ? "null" : json(ack.answer()));
    }

    static String json(Answer a) {
        return "{\"account\":\"%s\",\"equity\":\"%s\",\"requirement\":\"%s\",\"incomplete\":%b,\"overridden\":%b,\"shard\":%d,\"position\":%d,\"epoch\":%d,\"price_age_ms\":%d,\"stale\":%b,\"time\":\"%s\",\"reasons\":[%s]}"
                .formatted(a.account(), a.margin().equity(), a.margin().requirement(), a.margin().incomplete(), a.margin().overridden(), a.tag().shard(), a.tag().position(), a.tag().epoch(), a.priceAgeMs(), a.stale(), a.tag().time(),
                        a.reasons().stream().map(Bridge::json).collect(Collectors.joining(",")));
    }

    static String json(List<Answer> answers) {
        return answers.stream().map(Bridge::json).collect(Collectors.joining(",", "[", "]"));
    }

    static String json(Reason r) {
        return "{\"reason\":\"%s\",\"flag\":\"%s\",\"instrument\":\"%s\",\"input\":\"%s\"}".formatted(r.cause().label(), r.flag().label(), r.instrument(), r.input());
    }

    static long n(String text) { return Long.parseLong(text); }
    interface Job { void run() throws Exception; }
    static void daemon(Job job) { Thread.ofPlatform().daemon().start(() -> { try { job.run(); } catch (Exception e) { e.printStackTrace(); } }); }
}
