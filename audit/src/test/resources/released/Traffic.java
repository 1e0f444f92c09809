import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.ledger.MixedJournal;
import org.shortfall.model.*;
import org.shortfall.protocol.*;

/** Sends every kind of input to a cluster through the client, and prints how many of each were saved. */
public class Traffic {
    static final long STEP_NS = 15_000_000;
    static final int STOCKS = 1500;
    static final Map<String, Integer> saved = new TreeMap<>();
    static ShortfallClient client;

    public static void main(String[] arguments) throws Exception {
        ClusterFolder folder = ClusterFolder.open(Path.of(arguments[0]));
        long seed = Long.parseLong(arguments[1]);
        Random random = new Random(seed);
        client = ShortfallClient.open(ClientOptions.of(folder, "a", folder.adminToken()));
        openWideAccounts(seed, random);
        long sequence = 0;
        for (Body body : MixedJournal.of(seed, 250, now(), STEP_NS)) {
            switch (body) {
                case Records records -> send(records.inputs());
                case Postings postings -> send(inputsOf(postings));
                case Epoch _ -> publish(++sequence, random);
            }
            Thread.sleep(STEP_NS / 1_000_000);
        }
        send(List.of(new Expiry("S" + seed + "-CALL", 3 * Decimals.ONE)));
        client.close();
        System.out.println(saved);
    }

    /** Enough for full batches, and for accounts of several pages. */
    static void openWideAccounts(long seed, Random random) {
        List<Input> inputs = new ArrayList<>();
        inputs.add(new Account("wide-0", Method.RULES, BigDecimal.valueOf(1_000_000)));
        inputs.add(new Account("wide-1", Method.PORTFOLIO, BigDecimal.valueOf(1_000_000)));
        for (int i = 0; i < STOCKS; i++) {
            inputs.add(Instrument.stock("S" + i, (1 + random.nextInt(90)) * Decimals.ONE));
        }
        String call = "S" + seed + "-CALL";
        inputs.add(Instrument.option(call, Kind.CALL, Decimals.ONE, "S" + seed, 40 * Decimals.ONE));
        inputs.add(new OpeningPosition("wide-1", "hedge", call, -7));
        for (int i = 0; i < 3000; i++) {
            String book = List.of("", "", "hedge", "swap").get(random.nextInt(4));
            long quantity = random.nextInt(1, 500) * (random.nextBoolean() ? 1L : -1);
            inputs.add(new Fill("bulk-" + seed, 2L * i, "wide-" + random.nextInt(2), book,
                    "S" + random.nextInt(STOCKS), quantity, random.nextInt(1, 9000) * Decimals.ONE / 100, now()));
        }
        send(inputs);
    }

    static void publish(long sequence, Random random) {
        List<Tick> ticks = new ArrayList<>();
        for (int i = random.nextInt(200); i > 0; i--) {
            String name = i <= 8 ? MixedJournal.INSTRUMENTS.get(i - 1) : "S" + random.nextInt(STOCKS);
            ticks.add(new Tick(name, random.nextInt(1, 6000) * Decimals.ONE / 100, now() - random.nextInt(5_000_000)));
        }
        MixedJournal.FEEDS.forEach(feed -> client.publish(feed, sequence, true, now(), ticks).join());
    }

    static List<Input> inputsOf(Postings rows) {
        List<Input> inputs = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            String account = rows.literal(rows.ref(NameSpace.ACCOUNT, row));
            String book = rows.literal(rows.ref(NameSpace.BOOK, row));
            String instrument = rows.literal(rows.ref(NameSpace.INSTRUMENT, row));
            inputs.add(rows.type() == Postings.Type.OPENING_POSITIONS
                    ? new OpeningPosition(account, book, instrument, rows.quantity(row))
                    : new Fill(rows.literal(rows.ref(NameSpace.SOURCE, row)), rows.sequence(row), account, book,
                            instrument, rows.quantity(row), rows.price(row), rows.timeNs(row)));
        }
        return inputs;
    }

    /** A node refuses a whole batch for one input that is dated in the future, so the rest then go one by one. */
    static void send(List<Input> inputs) {
        try {
            var acks = client.submitAll(inputs).join();
            for (int i = 0; i < inputs.size(); i++) {
                if (acks.get(i).outcome() == Outcome.SAVED) {
                    saved.merge(inputs.get(i).getClass().getSimpleName(), 1, Integer::sum);
                }
            }
        } catch (CompletionException refused) {
            if (inputs.size() > 1) {
                inputs.forEach(input -> send(List.of(input)));
            }
        }
    }

    static long now() {
        return Clock.SYSTEM.wallNs();
    }
}
