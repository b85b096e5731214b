package gateway

// Nearly all of a large request in JSON is files' contents. These keep the slower parsers away from them.

import "bytes"

// cutString returns what comes before the first string of some JSON, the string with its quotes, and the rest.
// A string that is never closed runs to the end.
func cutString(text []byte) (before, quoted, after []byte) {
	begin := bytes.IndexByte(text, '"')
	if begin < 0 {
		return text, nil, nil
	}
	for end := begin + 1; ; {
		piece, _, found := bytes.Cut(text[end:], []byte(`"`))
		if !found {
			return text[:begin], text[begin:], nil
		}
		end += len(piece) + 1
		if backslashes := len(piece) - len(bytes.TrimRight(piece, `\`)); backslashes%2 == 0 {
			return text[:begin], text[begin:end], text[end:]
		}
	}
}

// countObjects counts the opening braces in JSON that are outside its strings.
func countObjects(text []byte) (objects int) {
	for len(text) > 0 {
		before, _, after := cutString(text)
		objects += bytes.Count(before, []byte("{"))
		text = after
	}
	return objects
}

// withEmptyContents returns valid JSON with "" in place of each string that is the value of a field "contents".
func withEmptyContents(text []byte) (rest []byte) {
	var last []byte
	for len(text) > 0 {
		before, quoted, after := cutString(text)
		if string(last) == `"contents"` && string(bytes.TrimSpace(before)) == ":" {
			quoted = []byte(`""`)
		}
		rest = append(append(rest, before...), quoted...)
		last = quoted
		text = after
	}
	return rest
}
