package org.shortfall.harness.gateways;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.FeedPublisher;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.SessionHours;
import org.shortfall.transport.Tls;

/** Opens one site's connections to the cluster's HTTP and FIX ports. */
public final class Gateways {
    public static final int FIX_SESSIONS_PER_SITE = 2;

    /** They share a source, so that a fill's copy is a repeat whichever session it comes by. */
    public static final List<FixSession> FIX_SESSIONS = IntStream.rangeClosed(1, FIX_SESSIONS_PER_SITE * Source.SITES)
            .mapToObj(number -> new FixSession(
                    "bench",
                    FixSession.DEFAULT_VERSION,
                    "BENCH" + number,
                    FixSession.DEFAULT_TARGET,
                    null,
                    null,
                    FixWriter.BOOK_TAG,
                    null,
                    null))
            .toList();

    /** The most that a node takes in one request. */
    private static final int MOST_ROWS = 250_000;

    private final ClusterFolder folder;
    private final String site;
    private final Consumer<String> onWrong;
    private final @Nullable SSLContext tls;
    private int opened;
    private @Nullable CompletableFuture<FixSymbols> symbols;

    /** {@code onWrong} hears, on any thread, of each input that is refused. */
    public Gateways(ClusterFolder folder, String site, Consumer<String> onWrong) {
        this.folder = folder;
        this.site = site;
        this.onWrong = onWrong;
        tls = folder.config().tls() ? Tls.forHttpClient(folder) : null;
    }

    /** The same sessions, for a cluster that has other accounts too. A gap in a session that lists none rightly flags them all. */
    public static List<FixSession> sessionsListingTheirAccounts() {
        return FIX_SESSIONS.stream()
                .map(each -> each.withDelivery(
                        each.copy(),
                        each.resends(),
                        each.hours(),
                        each.holidays(),
                        List.of(WorkloadAccounts.PREFIX + "*")))
                .toList();
    }

    /** Refuses a run that the cluster's FIX sessions could not take. */
    public static void requireFixSessions(ClusterConfig cluster, int parts) {
        List<FixSession> withoutHours = cluster.fixSessions().stream()
                .map(each -> each.withDelivery(each.copy(), each.resends(), SessionHours.NONE, null, each.accounts()))
                .map(each -> each.withCounterparty(each.sourceTag(), null, each.testSession()))
                .toList();
        if (!withoutHours.containsAll(FIX_SESSIONS)) {
            throw new InvalidInputException(
                    "--via fix needs six FIX sessions in the cluster, from BENCH1 to BENCH6, each with source = \"bench\" and book_tag = "
                            + FixWriter.BOOK_TAG);
        }
        if (parts > FIX_SESSIONS_PER_SITE) {
            throw new InvalidInputException("with --via fix a site has two sessions, and so at most two parts");
        }
    }

    /** Refuses a book whose images are too large for HTTP. */
    public static void requireImagesFit(BookShape book) {
        if (Math.ceilDiv(book.instruments(), book.feeds()) > MOST_ROWS) {
            throw new InvalidInputException(
                    "--via http can't send this book's ticks: a feed has over 250,000 instruments, the most that one image may have");
        }
    }

    public FillGateway httpFills() {
        return new HttpFills(
                Stream.generate(() -> poster("/v1/executions", ownNodesFirst()))
                        .limit(HttpFills.CONNECTIONS)
                        .toList(),
                onWrong);
    }

    /** A feed is about its own site, so it goes to no other. */
    public FeedPublisher httpFeed(String name) {
        return new HttpFeed(name, poster("/v1/prices", ownNodes()), onWrong).start();
    }

    /** One of this site's sessions, counted from 0. */
    public FillGateway fixSession(int index, FillRoute route, Workload workload, boolean termsChange) {
        int siteIndex = folder.config().sites().indexOf(folder.config().site(site));
        String sender =
                FIX_SESSIONS.get(siteIndex * FIX_SESSIONS_PER_SITE + index).senderCompId();
        if (symbols == null) {
            // The run's clock is running. Made one after another, the sites' symbols would hold its start up for
            // seconds.
            symbols = CompletableFuture.supplyAsync(
                    () -> new FixSymbols(workload.instruments(), !termsChange), Thread::startVirtualThread);
        }
        return new FixCounterparty(
                        sender,
                        folder.adminToken(),
                        new Dialler(ownNodesFirst(), NodeConfig::fixPort, tls),
                        symbols,
                        route,
                        new FixHistory(workload.shape().scale()),
                        onWrong)
                .start();
    }

    private HttpPoster poster(String path, List<NodeConfig> nodes) {
        return new HttpPoster(new Dialler(nodes, NodeConfig::httpPort, tls), path, folder.adminToken());
    }

    /** Each connection starts at another of them, which spreads the load. */
    private synchronized List<NodeConfig> ownNodes() {
        List<NodeConfig> own = folder.config().nodes().stream()
                .filter(node -> node.site().equals(site))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(own, -opened++);
        return own;
    }

    private List<NodeConfig> ownNodesFirst() {
        Stream<NodeConfig> others = folder.config().nodes().stream()
                .filter(node -> !node.site().equals(site))
                .sorted(Comparator.comparing(node -> !folder.config().isPreferredLeader(node)));
        return Stream.concat(ownNodes().stream(), others).toList();
    }
}
