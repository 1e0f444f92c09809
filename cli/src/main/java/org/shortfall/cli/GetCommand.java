package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Moment;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.AccountDetail;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show one account's answer, with its largest charges.")
final class GetCommand extends Subcommand {
    private static final int CHARGES_SHOWN = 10;

    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Mixin
    private ReadOptions reads;

    @Mixin
    private AtOption at;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    private volatile @Nullable AccountDetail lastDetail;

    @Override
    protected void run() {
        Moment moment = at.moment();
        if (moment != null) {
            print(reads.askPast(past -> past.read(account, moment)), null);
        } else if (json) {
            reads.print(this::readWithStakes, Answer::stale, seen -> print(seen, lastDetail));
        } else {
            reads.print(this::readWithDetail, Answer::stale, this::printWithCharges);
        }
    }

    private CompletableFuture<Seen<Answer>> readWithStakes(ShortfallClient cluster, Consistency consistency) {
        return read(cluster, consistency)
                .thenCompose(seen -> seen.value().margin().incomplete()
                        ? readWithDetail(cluster, consistency)
                        : CompletableFuture.completedFuture(seen));
    }

    /** Breaking a large account down takes longer than its answer stays fresh, so that is then read again. */
    private CompletableFuture<Seen<Answer>> readWithDetail(ShortfallClient cluster, Consistency consistency) {
        return ReadOptions.about(account, new Query.Detail(account, CHARGES_SHOWN))
                .apply(cluster, consistency)
                .thenCompose(seen -> {
                    lastDetail = seen.value();
                    return seen.value().answer().stale()
                            ? read(cluster, consistency)
                            : CompletableFuture.completedFuture(seen.map(AccountDetail::answer));
                });
    }

    private CompletableFuture<Seen<Answer>> read(ShortfallClient cluster, Consistency consistency) {
        return cluster.read(account, consistency)
                // A read that finds nothing can't say whether the shard may have lost the account, and a query does.
                .thenCompose(seen -> seen.value().isPresent()
                        ? CompletableFuture.completedFuture(seen.map(Optional::get))
                        : readWithDetail(cluster, consistency));
    }

    private void printWithCharges(Seen<Answer> shown) {
        AccountDetail detail = Objects.requireNonNull(lastDetail);
        print(shown, detail);
        BigDecimal regulatory = detail.regulatoryRequirement();
        if (regulatory != null) {
            out().println(TextTable.printable("Schedule %s: house requirement %s, regulatory %s."
                    .formatted(
                            detail.schedule(),
                            TextTable.text(detail.answer().margin().requirement()),
                            TextTable.text(regulatory))));
        }
        AccountDetail.ManualPrice manual = detail.oldestManualPrice();
        if (manual != null) {
            out().println(AnswerText.oldestManualPrice(manual));
        }
        ChargeText.print(detail.charges(), out());
        if (!detail.charges().isEmpty()
                && !shown.value().margin().equals(detail.answer().margin())) {
            out().println("The charges are as of position " + detail.tag().position() + ".");
        }
    }

    /** Only the detail knows the suspect marks' sizes, and an answer's few reasons may leave the largest out. */
    private void print(Seen<Answer> seen, @Nullable AccountDetail detail) {
        Answer answer = seen.value();
        List<AccountDetail.Stake> stakes = detail == null ? List.of() : detail.stakes();
        Margin ifTrusted = detail == null ? null : detail.ifTrusted();
        if (json) {
            printJson(JsonViews.enveloped(
                    seen,
                    _ -> JsonViews.answer(answer)
                            .with("stakes", ifTrusted == null ? null : stakes)
                            .with("if_trusted", ifTrusted)));
            return;
        }
        out().println(AnswerText.title(answer));
        AnswerText.figures(new TextTable(), answer.margin()).print(out());
        out().println(AnswerText.tagAndAge(answer));
        stakes.forEach(stake -> out().println(TextTable.printable(
                "  INCOMPLETE: " + TextTable.text(stake.atStake()) + " at stake. " + stake.message())));
        AnswerText.printReasons(
                answer.reasons().stream()
                        .filter(reason -> stakes.isEmpty() || reason.cause() != Reason.Cause.SUSPECT_MARK)
                        .toList(),
                out());
        if (ifTrusted != null) {
            out().println("At the trusted prices "
                    + (ifTrusted.inShortfall()
                            ? "it would be short by " + TextTable.text(ifTrusted.shortfall())
                            : "its excess would be " + TextTable.text(ifTrusted.excess()))
                    + ".");
        }
    }
}
