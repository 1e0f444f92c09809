package org.shortfall.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.AccountAt;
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

    @Option(names = "--at", paramLabel = "POSITION", description = "As of this position of the account's shard.")
    private @Nullable Long position;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    void run() throws JsonProcessingException {
        try (ShortfallClient cluster = client.connect()) {
            int shard = cluster.cluster().shardOf(Limits.name("the account", account));
            if (position != null) {
                Query.AsOf query = new Query.AsOf(List.of(new AccountAt(account, position)));
                print(cluster.query(shard, query, stale.consistency())
                        .join()
                        .map(listing -> listing.answers().stream().findFirst().orElseThrow(this::unknown)));
            } else if (json) {
                print(cluster.read(account, stale.consistency()).join().map(found -> found.orElseThrow(this::unknown)));
            } else {
                Seen<AccountDetail> detail = cluster.query(
                                shard, new Query.Detail(account, CHARGES_SHOWN), stale.consistency())
                        .join();
                print(detail.map(AccountDetail::answer));
                printCharges(detail.value().charges());
            }
        }
    }

    private void print(Seen<Answer> seen) throws JsonProcessingException {
        Answer answer = seen.value();
        if (json) {
            printJson(fields(seen));
            return;
        }
        out().println(TextTable.printable((account + "  " + AnswerFields.warnings(answer)).strip()));
        new TextTable()
                .add("  Equity", answer.margin().equity())
                .add("  Requirement", answer.margin().requirement())
                .add("  Excess", answer.margin().excess())
                .add("  Shortfall", answer.margin().shortfall())
                .print(out());
        out().printf(
                        "Shard %d, position %d, epoch %d; %s.%n",
                        answer.tag().shard(),
                        answer.tag().position(),
                        answer.tag().epoch(),
                        answer.priceAgeMs() == Answer.UNKNOWN_AGE
                                ? "no live feed vouches for its prices"
                                : "prices are at most " + answer.priceAgeMs() + " ms old");
    }

    private void printCharges(List<AccountDetail.Charge> charges) {
        if (!charges.isEmpty()) {
            TextTable table = new TextTable().add("LARGEST CHARGES", "AMOUNT", "", "RULE");
            for (AccountDetail.Charge charge : charges) {
                String worst = charge.worstScenario() == null ? "" : " (" + charge.worstScenario() + ")";
                table.add(charge.subject(), charge.amount(), charge.currency(), charge.rule() + worst);
            }
            out().println();
            table.print(out());
        }
    }

    private static Map<String, Object> fields(Seen<Answer> seen) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (Object value : AnswerFields.of(seen.value())) {
            fields.put(
                    AnswerFields.ALL.get(fields.size()),
                    value instanceof BigDecimal decimal ? decimal.toPlainString() : value);
        }
        fields.put("overridden", seen.value().margin().overridden());
        fields.put("token", seen.token().toString());
        return fields;
    }

    private InvalidInputException unknown() {
        return new InvalidInputException("there is no account '" + account + "'");
    }
}
