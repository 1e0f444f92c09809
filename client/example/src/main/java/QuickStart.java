import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;

/** Buys stock on margin in the new cluster whose folder is given, drops its price, and hears of the shortfall. */
final class QuickStart {
    public static void main(String[] args) {
        ClusterFolder folder = ClusterFolder.open(Path.of(args[0]));
        try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(folder, "a", folder.adminToken()));
                FeedPublisher feed = client.feed(Instrument.MAIN_FEED)) {
            client.submitAll(List.of(
                            Instrument.stock("ACME", 50 * Decimals.ONE),
                            Account.complete("KESTREL", Method.RULES, new BigDecimal("10000"))))
                    .join();

            long nowNs = Clock.SYSTEM.wallNs();
            Fill fill = new Fill("venue-2027-01-05", 1, "KESTREL", "", "ACME", 500, 50 * Decimals.ONE, nowNs);
            Ack ack = client.submitAndRead(fill).join();
            System.out.println("after the fill, excess " + ack.answer().margin().excess());

            CompletableFuture<Answer> breach = new CompletableFuture<>();
            client.subscribe(event -> {
                switch (event) {
                    case StreamEvent.Listed listed -> watch(listed.accounts(), breach);
                    case StreamEvent.Changed changed -> watch(changed.accounts(), breach);
                    case StreamEvent.Ended ended -> breach.completeExceptionally(ended.cause());
                    default -> {}
                }
            });

            nowNs = Clock.SYSTEM.wallNs();
            feed.tick("ACME", 38 * Decimals.ONE, nowNs);
            feed.completeTo(nowNs);
            System.out.println("after the tick, shortfall " + breach.join().margin().shortfall());
        }
    }

    private static void watch(List<Answer> answers, CompletableFuture<Answer> breach) {
        answers.stream().filter(answer -> answer.account().equals("KESTREL")).forEach(breach::complete);
    }
}
