package script

import (
	"regexp"

	"lanternfall.example/tallow/internal/proto/command"
)

var quotedWord = regexp.MustCompile(`["'\[][A-Za-z]+["'\]]`)

// NamesPop reports whether the commands that the text names make the script a provisional pop. See command.ScriptTaking.
func (s *Source) NamesPop() bool {
	s.searchedPops.Do(func() {
		var taking command.ScriptTaking
		for _, word := range quotedWord.FindAllString(s.Text, -1) {
			if spec := command.Lookup([]byte(word[1 : len(word)-1])); spec != nil {
				taking.Add(spec)
			}
		}
		s.namesPop = taking.IsRevocable()
	})
	return s.namesPop
}
