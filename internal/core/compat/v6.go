package compat

// Previous returns the build of the release before this one. It does not report itself.
func Previous() Build { return Build{"0.6.0", V6} }
