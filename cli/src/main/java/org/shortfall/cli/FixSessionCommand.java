package org.shortfall.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fix-session",
        description = "Add a FIX drop copy to the cluster's configuration. It holds from each node's next start.")
final class FixSessionCommand extends Subcommand {
    @Parameters(paramLabel = "SOURCE", description = "Names the sender's fills. Copies of the same fills share it.")
    private String source;

    @Mixin
    private ClusterOption cluster;

    @Option(names = "--sender", required = true, paramLabel = "COMPID", description = "The counterparty's CompID.")
    private String sender;

    @Option(names = "--target", paramLabel = "COMPID", description = "The cluster's. Default: ${DEFAULT-VALUE}.")
    private String target = FixSession.DEFAULT_TARGET;

    @Option(names = "--fix-version", paramLabel = "V", description = "4.2 or 4.4. Default: ${DEFAULT-VALUE}.")
    private String version = FixSession.DEFAULT_VERSION;

    @Option(
            names = "--resends",
            required = true,
            arity = "1",
            paramLabel = "true|false",
            description = "Whether the counterparty resends reports when it is asked for them.")
    private boolean resends;

    @Option(
            names = "--hours",
            required = true,
            paramLabel = "HOURS",
            description = "When it must be logged on: such as 'Mon-Fri 09:30-16:00 America/New_York', always or none.")
    private String hours;

    @Option(
            names = "--holidays",
            split = ",(?=\\d{4}-)",
            splitSynopsisLabel = ",",
            paramLabel = "DATE",
            description = "The days on which it is closed, or short days such as '2027-11-26 09:30-13:00'.")
    private @Nullable List<String> holidays;

    @Option(
            names = "--copy",
            paramLabel = "NAME",
            description = "Which copy of the source's reports this is, if there are several. Default: "
                    + FixSession.DEFAULT_COPY + ".")
    private @Nullable String copy;

    @Option(
            names = "--accounts",
            split = ",",
            paramLabel = "ACCOUNT",
            description = "The accounts that trade there, which a gap flags. PREFIX* names many. Default: all.")
    private @Nullable List<String> accounts;

    @Option(
            names = "--spreads",
            paramLabel = "FORM",
            description = "How it reports a multileg trade: legs, summaries or both.")
    private @Nullable String spreads;

    @Option(
            names = "--spread-tag",
            paramLabel = "TAG",
            description = "With both, the tag that ties a leg to its summary, or 60 for their time. Default: OrderID.")
    private @Nullable Integer spreadTag;

    @Option(
            names = "--monthly-options",
            description = "An option that is named by a month alone is that month's standard expiry.")
    private @Nullable Boolean monthlyOptions;

    @Option(
            names = "--trades-from",
            paramLabel = "TIME",
            description =
                    "From when it may make reports: a time with its offset, or first-logon if it makes none before "
                            + "it has logged on. Default: now.")
    private @Nullable String tradesFrom;

    @Option(
            names = "--source-tag",
            paramLabel = "TAG",
            description =
                    "For a hub, the tag that names each report's broker, such as 115. Its value extends the source.")
    private @Nullable Integer sourceTag;

    @Option(names = "--test-session", description = "Accept a Logon with TestMessageIndicator (464) = Y.")
    private @Nullable Boolean testSession;

    @ArgGroup(exclusive = false, heading = "To dial a counterparty that does not connect by itself:%n")
    private @Nullable DialOptions dialOptions;

    @Override
    protected void run() {
        ClusterFolder folder = cluster.open();
        FixSession session = new FixSession(source, version, sender, target, null, null, null, null, null)
                .withDelivery(copy, resends, hours, holidays, accounts)
                .withReports(spreads, monthlyOptions)
                .withSpreadTag(spreadTag)
                .withCounterparty(
                        sourceTag,
                        requireNonNullElse(
                                tradesFrom,
                                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString()),
                        testSession);
        FixDial dial = dialOptions == null ? null : dialOptions.toDial(folder);
        ClusterFolder.save(folder.path(), folder.config().withFixSession(session.withDial(dial)));
        if (dial == null) {
            printPorts(folder);
        } else {
            out().printf(
                            "Added FIX.%s from %s to %s. From its next start, %s dials %s port %d.%n",
                            version, sender, target, String.join(" or ", dial.nodes()), dial.host(), dial.port());
        }
        if (tradesFrom == null) {
            out().println(
                            "If any of its hours pass between now and its first Logon, that Logon flags its accounts, since it may have discarded reports.");
            out().println(
                            "If it makes no report before it has logged on, set trades_from = \"first-logon\" in cluster.toml.");
        }
    }

    private void printPorts(ClusterFolder folder) {
        out().printf(
                        "Added FIX.%s from %s to %s. From their next start, these nodes accept it:%n",
                        version, sender, target);
        TextTable table = new TextTable().add("NODE", "HOST", "PORT");
        for (NodeConfig node : folder.config().nodes()) {
            table.add(node.name(), node.host(), node.fixPort());
        }
        table.print(out());
        out().println(
                        "Its password, in tag 554 or 96, is an API token: shortfall token issue NAME --roles fills --sources SOURCE");
    }
}
