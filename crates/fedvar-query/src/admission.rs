//! Bounds the queries that a coordinator runs at one time.

use std::sync::Arc;
use std::time::Duration;

use fedvar_core::task::WorkClass;
use parking_lot::Mutex;

use crate::QueryError;
use crate::plan::Plan;

/// The memory that one unit of capacity stands for. Every query takes at least one unit.
const UNIT_SIZE: u64 = 128 << 10;
/// The units of each [`WorkClass`], 1.25 GiB in total.
const CAPACITIES: [u64; 3] = [2048, 2048, 6144];

#[derive(Default)]
pub(crate) struct Admission {
    used_units: Mutex<[u64; 3]>,
}

/// Returns its units on drop.
pub(crate) struct AdmissionPermit {
    admission: Arc<Admission>,
    class: WorkClass,
    unit_count: u64,
}

impl Admission {
    pub fn admit_query(self: &Arc<Self>, plan: &Plan) -> Result<AdmissionPermit, QueryError> {
        let (class, capacity) = (plan.class, CAPACITIES[plan.class as usize]);
        let unit_count = plan.estimate_memory().div_ceil(UNIT_SIZE).clamp(1, capacity / 2);
        let used_units = &mut self.used_units.lock()[class as usize];
        if *used_units + unit_count > capacity {
            let message = format!("this coordinator runs its maximum of {class:?} queries; retry later");
            return Err(QueryError::busy("busy", Duration::from_secs(1), message));
        }
        *used_units += unit_count;
        Ok(AdmissionPermit { admission: self.clone(), class, unit_count })
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        self.admission.used_units.lock()[self.class as usize] -= self.unit_count;
    }
}
