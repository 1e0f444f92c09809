package org.shortfall.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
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

    @Override
    protected void run() {
        Moment moment = at.moment();
        if (moment != null) {
            print(reads.askPast(past -> past.read(account, moment)), null);
        } else if (json) {
            Seen<Answer> seen = read();
            print(seen, seen.value().margin().incomplete() ? readDetail().value() : null);
        } else {
            printWithCharges();
        }
    }

    /** Breaking a large account down takes longer than its answer stays fresh, so that is then read again. */
    private void printWithCharges() {
        Seen<AccountDetail> detail = readDetail();
        Answer ofCharges = detail.value().answer();
        Seen<Answer> shown = ofCharges.stale() ? read() : detail.map(AccountDetail::answer);
        print(shown, detail.value());
        AccountDetail.ManualPrice manual = detail.value().oldestManualPrice();
        if (manual != null) {
            out().println(AnswerText.oldestManualPrice(manual));
        }
        ChargeText.print(detail.value().charges(), out());
        if (!detail.value().charges().isEmpty() && !shown.value().margin().equals(ofCharges.margin())) {
            out().println("The charges are as of position " + ofCharges.tag().position() + ".");
        }
    }

    private Seen<AccountDetail> readDetail() {
        return reads.askAbout(account, new Query.Detail(account, CHARGES_SHOWN));
    }

    private Seen<Answer> read() {
        return reads.ask((cluster, consistency) -> cluster.read(account, consistency))
                .map(found -> found.orElseThrow(this::unknown));
    }

    /** Only the detail knows the suspect marks' sizes, and an answer's few reasons may leave the largest out. */
    private void print(Seen<Answer> seen, @Nullable AccountDetail detail) {
        Answer answer = seen.value();
        List<AccountDetail.Stake> stakes = detail == null ? List.of() : detail.stakes();
        Margin ifTrusted = detail == null ? null : detail.ifTrusted();
        if (json) {
            printJson(JsonViews.answer(answer)
                    .with("stakes", ifTrusted == null ? null : stakes)
                    .with("if_trusted", ifTrusted)
                    .with("token", seen.token()));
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

    private InvalidInputException unknown() {
        return new InvalidInputException("there is no account '" + account + "'");
    }
}
