package org.shortfall.fix.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Directory;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** Holds the manual's three lists of fields against the dictionaries of FIX 4.2 and 4.4, and against the figures of FIX 5.0. */
class FieldListsTest {
    private static final Set<String> MONEY =
            Set.of("AMT", "PRICE", "PRICEOFFSET", "CURRENCY", "PERCENTAGE", "QTY", "FLOAT");
    private static final Set<String> CONTRACT =
            Set.of("Instrument", "InstrumentLeg", "UnderlyingInstrument", "FinancingDetails");

    @ParameterizedTest
    @CsvSource({"/FIX42.xml, true", "/FIX44.xml, true", "/FIX50SP2.xml, false"})
    void everyFieldThatStatesMoneyOrTheContractIsInOneList(String name, boolean withContract) throws Exception {
        Document dictionary;
        try (InputStream text = getClass().getResourceAsStream(name)) {
            dictionary =
                    DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(text);
        }
        Map<String, Element> fields = byName(select(dictionary, "/fix/fields/field"));
        Map<String, Element> components = byName(select(dictionary, "/fix/components/component"));
        Set<String> wanted = new TreeSet<>();
        for (Element message : select(dictionary, "/fix/messages/message[@msgtype='8' or @msgtype='AE']")) {
            collect(message, false, fields, components, wanted);
        }
        if (!withContract) {
            fields.values().stream()
                    .filter(field -> !MONEY.contains(field.getAttribute("type")))
                    .forEach(field -> wanted.remove(field.getAttribute("number")));
        }
        assertThat(wanted).contains("12", "120", "381");
        assertThat(listed(manual())).doesNotHaveDuplicates().containsAll(wanted);
    }

    @Test
    void noHarmlessFieldChangesWhatAReportMeans() throws IOException {
        String fill = "35=8|1=A|17=X|150=F|55=ACME|54=1|32=10|31=50|60=20260303-01:30:00";
        ReportReader reader = new ReportReader(
                FixSession.of("venue", "4.4", "V"), Directory.of(List.of(Instrument.stock("ACME", Decimals.ONE))));
        Meaning plain = reader.translate(Texts.message(fill, ""));
        assertThat(listed(manual().substring(manual().indexOf("## Harmless"))))
                .isNotEmpty()
                .allSatisfy(tag -> assertThat(reader.translate(Texts.message(fill, tag + "=7")))
                        .isEqualTo(plain));
    }

    private static String manual() throws IOException {
        return Files.readString(Path.of("../docs/fix-fields.md"));
    }

    private static List<String> listed(String text) {
        return Pattern.compile("[(]([0-9]+)[)]")
                .matcher(text)
                .results()
                .map(tag -> tag.group(1))
                .toList();
    }

    private static void collect(
            Element block,
            boolean isOfContract,
            Map<String, Element> fields,
            Map<String, Element> components,
            Set<String> tags)
            throws XPathExpressionException {
        for (Element member : select(block, ".//*")) {
            String name = member.getAttribute("name");
            if (member.getTagName().equals("component")) {
                collect(components.get(name), isOfContract || CONTRACT.contains(name), fields, components, tags);
            } else if (isOfContract || MONEY.contains(fields.get(name).getAttribute("type"))) {
                tags.add(fields.get(name).getAttribute("number"));
            }
        }
    }

    private static Map<String, Element> byName(List<Element> elements) {
        return elements.stream().collect(Collectors.toMap(each -> each.getAttribute("name"), each -> each));
    }

    private static List<Element> select(Object within, String path) throws XPathExpressionException {
        NodeList found =
                (NodeList) XPathFactory.newInstance().newXPath().evaluate(path, within, XPathConstants.NODESET);
        return IntStream.range(0, found.getLength())
                .mapToObj(at -> (Element) found.item(at))
                .toList();
    }
}
