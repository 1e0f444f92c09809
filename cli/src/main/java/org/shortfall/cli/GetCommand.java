package org.shortfall.cli;

import java.util.Map;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Moment;
import org.shortfall.protocol.service.AccountDetail;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show one account's answer, with its largest charges.")
@SuppressWarnings("NullAway.Init")
final class GetCommand extends Subcommand {
    private static final int CHARGES_SHOWN = 10;

    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Mixin
    private ClientOption client;

    @Mixin
    private StaleOption stale;

    @Mixin
    private AtOption at;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run() {
        Moment moment = at.moment();
        if (moment != null) {
            print(client.askPast(stale.consistency(), past -> past.read(account, moment)));
        } else if (json) {
            print(read());
        } else {
            printWithCharges();
        }
    }

    /** Breaking a large account down takes longer than its answer stays fresh, so that is then read again. */
    private void printWithCharges() {
        Seen<AccountDetail> detail =
                client.askAbout(account, new Query.Detail(account, CHARGES_SHOWN), stale.consistency());
        Answer ofCharges = detail.value().answer();
        Seen<Answer> shown = ofCharges.stale() ? read() : detail.map(AccountDetail::answer);
        print(shown);
        AccountDetail.ManualPrice manual = detail.value().oldestManualPrice();
        if (manual != null) {
            out().println(AnswerText.oldestManualPrice(manual));
        }
        ChargeText.print(detail.value().charges(), out());
        if (!detail.value().charges().isEmpty() && !shown.value().margin().equals(ofCharges.margin())) {
            out().println("The charges are as of position " + ofCharges.tag().position() + ".");
        }
    }

    private Seen<Answer> read() {
        try (ShortfallClient cluster = client.connect()) {
            return cluster.read(account, stale.consistency()).join().map(found -> found.orElseThrow(this::unknown));
        }
    }

    private void print(Seen<Answer> seen) {
        Answer answer = seen.value();
        if (json) {
            Map<String, Object> fields = JsonViews.answer(answer);
            fields.put("token", seen.token());
            printJson(fields);
            return;
        }
        out().println(AnswerText.title(answer));
        AnswerText.figures(new TextTable(), answer.margin()).print(out());
        out().println(AnswerText.tagAndAge(answer));
        AnswerText.printReasons(answer.reasons(), out());
    }

    private InvalidInputException unknown() {
        return new InvalidInputException("there is no account '" + account + "'");
    }
}
