package org.shortfall.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.Dismissal;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.TermsDismissal;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "dismiss", description = "Drop an input from suspense, or end a doubt about a report or a fill.")
final class DismissCommand extends Subcommand {
    private static final int MOST_AT_ONCE = 1_000_000;

    @Parameters(paramLabel = "ACCOUNT", arity = "0..1", description = "Leave it out for a report that named none.")
    private String account = "";

    @Option(names = "--position", paramLabel = "P", split = ",", description = "As 'shortfall doubts' shows it.")
    private List<Long> positions = new ArrayList<>();

    @Option(names = "--all", description = "Every doubt that is open on the account now.")
    private boolean all;

    @Option(names = "--terms", paramLabel = "INSTRUMENT", description = "Instead, an instrument's terms that wait.")
    private @Nullable String terms;

    @Option(names = "--scenarios", paramLabel = "INSTRUMENT", description = "Instead, an option's scenarios that wait.")
    private @Nullable String scenarios;

    @Option(names = "--gap", paramLabel = "NAME", description = "Instead, a drop copy's gap, or 'recovery'.")
    private @Nullable String gap;

    @Option(
            names = "--except",
            paramLabel = "INSTRUMENT",
            split = ",",
            description = "Ends a recovery though shards differ in these, and flags their holders.")
    private List<String> except = new ArrayList<>();

    @Mixin
    private Signature signature;

    @Mixin
    private ClientOption client;

    @Override
    protected void run() {
        if (Stream.of(all, !positions.isEmpty(), terms != null, scenarios != null, gap != null)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw new InvalidInputException(
                    "give one of --position, --all, --terms, --scenarios and --gap; 'shortfall doubts' shows what is open");
        }
        String instrument = terms != null ? terms : scenarios;
        if ((instrument != null || gap != null) && !account.isEmpty()) {
            throw new InvalidInputException("terms, scenarios and gaps belong to no account");
        } else if (gap == null && !except.isEmpty()) {
            throw new InvalidInputException("--except needs --gap recovery");
        }
        try (ShortfallClient cluster = client.connect()) {
            if (instrument != null) {
                String subject = (terms != null ? "terms of " : "scenarios of ") + instrument;
                dismiss(
                        cluster,
                        new TermsDismissal(instrument, terms == null, signature.operator(), signature.reason()),
                        subject,
                        " are in suspense");
                return;
            }
            if (gap != null) {
                dismiss(
                        cluster,
                        new GapDismissal(gap, signature.operator(), signature.reason(), except),
                        "gap " + gap,
                        " is open");
                return;
            }
            List<DoubtList.Item> chosen = choose(cluster);
            List<Dismissal> dismissals = chosen.stream()
                    .map(item -> new Dismissal(account, item.position(), signature.operator(), signature.reason()))
                    .distinct()
                    .toList();
            cluster.submitAll(dismissals).join().forEach(Ack::requireNotRefused);
            chosen.forEach(item -> out().println(
                            TextTable.printable("Dismissed " + item.reason().message())));
        }
    }

    private void dismiss(ShortfallClient cluster, Input dismissal, String subject, String state) {
        Ack ack = cluster.submit(dismissal).join();
        // The outcome is the first shard's, and only another may have been recovered.
        if (ack.outcome() != Outcome.SAVED
                && !(ack.outcome() == Outcome.DUPLICATE && GapDismissal.RECOVERY.equals(gap))) {
            throw new InvalidInputException(
                    ack.outcome() == Outcome.DUPLICATE ? "no " + subject + state : ack.reason());
        }
        out().println(TextTable.printable("Dismissed the " + subject));
    }

    /** A mistyped position is found out before anything is dismissed. */
    private List<DoubtList.Item> choose(ShortfallClient cluster) {
        Query.Doubts query = new Query.Doubts(MOST_AT_ONCE, 0, account);
        List<DoubtList.Item> chosen =
                cluster
                        .query(cluster.cluster().shardOf(account), query, Consistency.SESSION)
                        .join()
                        .value()
                        .items()
                        .stream()
                        .filter(item -> item.reason().cause().isDismissible())
                        .filter(item -> all || positions.contains(item.position()))
                        .toList();
        String subject = account.isEmpty() ? "no doubt without an account" : "no doubt of account " + account;
        for (long position : positions) {
            if (chosen.stream().noneMatch(item -> item.position() == position)) {
                throw new InvalidInputException(subject + " is open at position " + position);
            }
        }
        if (chosen.isEmpty()) {
            throw new InvalidInputException(
                    subject + " can be dismissed; 'shortfall doubts' lists those on instruments");
        }
        return chosen;
    }
}
