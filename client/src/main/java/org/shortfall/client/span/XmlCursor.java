package org.shortfall.client.span;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.shortfall.model.InvalidInputException;

/** Walks an XML file as a stream, and builds only the elements that are asked for. */
final class XmlCursor {
    private static final int MOST_IN_ELEMENT = 1_000_000;
    private static final int MOST_CHARACTERS = 1000;
    private static final int MOST_DEPTH = 32;

    private final XMLStreamReader xml;
    private int built;

    XmlCursor(InputStream in) throws XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty("jdk.xml.maxElementDepth", MOST_DEPTH);
        xml = factory.createXMLStreamReader(in);
    }

    /** Moves to the start of the present element's next child, or else to that element's end. */
    boolean nextChild() throws XMLStreamException {
        while (true) {
            int event = xml.next();
            if (event == XMLStreamConstants.DTD) {
                throw new InvalidInputException("a SPAN file may not have a DOCTYPE");
            } else if (xml.isStartElement() || xml.isEndElement() || event == XMLStreamConstants.END_DOCUMENT) {
                return xml.isStartElement();
            }
        }
    }

    String name() {
        return xml.getLocalName();
    }

    /** The element that starts here, with no children yet. */
    Element open() {
        return new Element(name(), xml.getLocation().getLineNumber());
    }

    /** Reads the element that starts here, and adds it to one that is being walked. */
    void readInto(Element parent) throws XMLStreamException {
        if (parent.children().size() >= MOST_IN_ELEMENT) {
            throw parent.refusal("has too many parts");
        }
        parent.children().add(read());
    }

    Element read() throws XMLStreamException {
        built = 0;
        return build();
    }

    void skip() throws XMLStreamException {
        while (nextChild()) {
            skip();
        }
    }

    private Element build() throws XMLStreamException {
        Element start = open();
        List<Element> children = new ArrayList<>();
        StringBuilder text = new StringBuilder();
        while (xml.next() != XMLStreamConstants.END_ELEMENT) {
            if (xml.isStartElement()) {
                built++;
                children.add(build());
            } else if (xml.isCharacters() && children.isEmpty()) {
                text.append(xml.getText());
            }
            if (built > MOST_IN_ELEMENT || text.length() > MOST_CHARACTERS) {
                throw start.refusal("is too long");
            }
        }
        return new Element(start.name(), start.line(), text.toString().strip(), children);
    }
}
