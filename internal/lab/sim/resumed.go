package sim

// TakeOverUnder has a process take over with no new founding, and give its tenure an id in place of the present one.
// So does release 0.7.0, which knows only the founding's id, after a later one has resumed.
func (p *ControlPlane) TakeOverUnder(id, present uint64) {
	p.store.Founded += id - present
	for _, m := range p.Members {
		m.Process.Kill()
		m.Start()
	}
	p.Elect()
}
