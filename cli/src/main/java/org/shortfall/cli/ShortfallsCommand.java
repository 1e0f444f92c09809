package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallPage;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "shortfalls", description = "List the accounts in shortfall, worst first.")
final class ShortfallsCommand extends Subcommand {
    @Mixin
    private ReadOptions reads = new ReadOptions();

    @Mixin
    private ListOptions list = new ListOptions();

    @Option(
            names = "--within",
            paramLabel = "SHARE",
            description =
                    "Also the accounts whose excess is under this share of their requirement, such as 0.05 or 5%%.")
    private String within = "0";

    @Override
    protected void run() {
        BigDecimal share = ShockOptions.share("--within", within);
        reads.print(
                (cluster, consistency) -> cluster.shortfallsWithin(share, 0, list.limit(), consistency),
                ShortfallPage::stale,
                seen -> print(seen, share));
    }

    private void print(Seen<ShortfallPage> seen, BigDecimal share) {
        ShortfallPage page = seen.value();
        if (list.isJson()) {
            printJson(JsonViews.enveloped(seen, JsonViews::shortfalls));
            return;
        }
        boolean withNear = share.signum() > 0;
        print(withNear ? "EXCESS" : "SHORTFALL", withNear ? Margin::excess : Margin::shortfall, page.accounts());
        out().println(page.total() + " in shortfall" + (withNear ? " or within " + within + " of one" : "")
                + (page.stale() ? ", by STALE prices." : "."));
        AnswerText.printReasons(page.reasons(), out());
        if (page.doubtfulTotal() > 0) {
            out().println();
            print("EXCESS", Margin::excess, page.doubtful());
            out().println(page.doubtfulTotal() + " more in doubt, which can hide a shortfall. See 'shortfall doubts'.");
        }
    }

    private void print(String heading, Function<Margin, BigDecimal> figure, List<Answer> answers) {
        TextTable table = new TextTable().add("ACCOUNT", heading, "EQUITY", "REQUIREMENT", "");
        for (Answer answer : answers) {
            Margin margin = answer.margin();
            table.add(
                    answer.account(),
                    figure.apply(margin),
                    margin.equity(),
                    margin.requirement(),
                    AnswerText.warningsAndCauses(answer));
        }
        table.print(out());
    }
}
